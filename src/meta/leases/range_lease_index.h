#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <vector>

#include "layout/ranges.h"
#include "meta/open_table.h"

namespace ridge {

// Which mounts have a file open for writing, and where each may have buffered writes (LeaseRangeRequest). It
// is only in the leader's memory. A recalled lease lasts until its recall is finished or its writer is
// removed.
class RangeLeaseIndex {
 public:
  // `send_recall` returns the sequence number of the recall in the session's stream.
  explicit RangeLeaseIndex(std::function<uint64_t(SessionId, InodeId)> send_recall)
      : send_recall_(std::move(send_recall)) {}

  void add_writer(InodeId inode_id, SessionId session_id, uint64_t open_number);
  // It has no effect after an add_writer() with a higher `open_number`.
  void remove_writer(InodeId inode_id, SessionId session_id, uint64_t open_number = UINT64_MAX);
  void remove_closed_writers(const OpenTable& opens);
  void remove_session(SessionId session_id);
  bool has_writer(InodeId inode_id, SessionId session_id) const {
    return writers_.contains({session_id, inode_id});
  }
  bool has_session(SessionId session_id) const;
  // True if the file has one writer and no unfinished recall.
  bool has_exclusive_writer(InodeId inode_id) const;
  bool has_recalls(InodeId inode_id) const;

  // Recalls the other sessions' leases that overlap `range`. Returns a session with an unfinished recall that
  // overlaps `range`, or zero. A recall also covers the `range` that caused it. With `is_for_lease`, the
  // session's own recalls count, so that a new lease cannot overtake a request that waits.
  SessionId recall_leases(InodeId inode_id, SessionId session_id, ByteRange range, bool is_for_lease);
  // Call it after add_writer() and recall_leases() for the same arguments.
  void add_lease(InodeId inode_id, SessionId session_id, ByteRange range);
  // Ends the session's recalls whose file and sequence number satisfy `is_answered`. Returns true if any did.
  bool finish_recalls(SessionId session_id, absl::FunctionRef<bool(InodeId, uint64_t)> is_answered);

 private:
  struct Lease {
    uint64_t begin_offset = 0;
    SessionId session_id{};
  };
  struct File {
    size_t get_entry_count() const { return leases.size() + recalls.size(); }

    absl::btree_map<SessionId, uint64_t> open_numbers;
    // Disjoint, by their end offsets. Those of removed writers stay until a request overlaps them.
    absl::btree_map<uint64_t, Lease> leases;
    // By session and sequence number.
    absl::btree_multimap<std::pair<SessionId, uint64_t>, ByteRange> recalls;
  };
  using Writer = std::pair<SessionId, InodeId>;

  // Returns true if it erased any.
  bool erase_recalls(Writer writer, absl::FunctionRef<bool(InodeId, uint64_t)> should_erase);

  std::function<uint64_t(SessionId, InodeId)> send_recall_;
  absl::btree_map<InodeId, File> files_;
  absl::btree_set<Writer> writers_;
  absl::btree_set<Writer> recalled_writers_;
  size_t entry_count_ = 0;  // Of all files.
};

}  // namespace ridge
