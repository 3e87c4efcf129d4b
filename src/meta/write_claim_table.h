#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "layout/ranges.h"
#include "meta/open_table.h"

namespace ridge {

// Which mounts have a file open for writing, and where each may have unsaved writes (ClaimRangeRequest).
// It is only in the leader's memory.
class WriteClaimTable {
 public:
  // Returns true if the file has no other writer.
  bool add_writer(InodeId inode_id, SessionId session_id, uint64_t open_number);
  void remove_writer(InodeId inode_id, SessionId session_id, uint64_t open_number);
  void remove_closed_writers(const OpenTable& opens);

  // Removes the claims that overlap `range`, or all of the file's if the table is full. Then adds one, if
  // `is_write`. Returns the sessions that must save their writes. A write needs add_writer() first.
  absl::btree_set<SessionId> claim_range(InodeId inode_id, SessionId session_id, ByteRange range,
                                         bool is_write);

  // Call it just before the reply to an access or a write. `is_silent` is true for a session whose content
  // lease has expired.
  void record_reply(InodeId inode_id, SessionId session_id, ByteRange range, bool is_write,
                    absl::FunctionRef<bool(SessionId)> is_silent);
  void record_save(InodeId inode_id, SessionId session_id, const RangeList& ranges);
  // Returns bytes that another session has claimed and saved since the last claim of `session_id` on them. It
  // may omit some.
  RangeList list_superseded_ranges(InodeId inode_id, SessionId session_id) const;
  // If true, the session must claim each write, so that the table does not take it for an old one.
  bool has_revocation(InodeId inode_id, SessionId session_id) const {
    return revocations_.contains({inode_id, session_id});
  }

 private:
  // What other sessions did while a writer was silent, by the bytes that it has not claimed again.
  struct Revocation {
    // They may write these bytes back unchanged, as data sieving does, so those are not superseded.
    RangeList read_ranges;
    absl::btree_map<SessionId, RangeList> claimed_ranges;  // Not saved yet.
    RangeList superseded_ranges;
  };
  struct Claim {
    uint64_t begin_offset = 0;
    SessionId session_id{};
  };
  struct File {
    absl::btree_map<SessionId, uint64_t> open_numbers;
    absl::btree_map<uint64_t, Claim> claims;  // Disjoint, by their end offsets.
  };
  using FileMap = absl::btree_map<InodeId, File>;

  FileMap::iterator erase_if_unused(FileMap::iterator file);

  FileMap files_;
  size_t claim_count_ = 0;
  absl::btree_map<std::pair<InodeId, SessionId>, Revocation> revocations_;
};

}  // namespace ridge
