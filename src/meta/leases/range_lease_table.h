#pragma once

#include "meta/leases/holder_table.h"
#include "meta/leases/range_lease_index.h"

namespace ridge {

// The leases under which mounts buffer writes (docs/leases.md#range-leases).
//
// They are only in the leader's memory. For the next leader, each file that a stored holder's session has
// open for writing counts as leased whole, until it has reclaimed its range leases or the session has ended.
class RangeLeaseTable {
 public:
  // `release_hook` runs when a recalled lease has ended.
  RangeLeaseTable(HolderTable& holders, const OpenTable& opens, const std::function<void()>& release_hook)
      : holders_(holders), opens_(opens), release_hook_(release_hook) {}

  // Call it at the start of the term, for each writable open of a live session. The key of `key` owns the
  // session.
  void add_earlier_writer(InodeId inode_id, HolderKey key);
  // Returns false if the session can get no lease on the file.
  bool add_writer(InodeId inode_id, HolderKey key, uint64_t open_number);
  void remove_writer(InodeId inode_id, SessionId session_id, uint64_t open_number);
  void remove_closed_writers() { index_.remove_closed_writers(opens_); }
  // Call it when the session ends.
  void remove_session(SessionId session_id);
  bool may_have_lease(InodeId inode_id, SessionId session_id) const;
  // A recall needs the holder, and the next leader needs its record.
  bool needs_holder(const LeaseHolder& holder) const;

  // RangeLeaseIndex::recall_leases(), which also considers the leases of earlier terms.
  SessionId recall_leases(InodeId inode_id, SessionId session_id, ByteRange range, bool is_for_lease);
  void finish_recalls(const LeaseHolder& holder, const PollRecallsRequest& request);
  void add_lease(InodeId inode_id, SessionId session_id, ByteRange range) {
    index_.add_lease(inode_id, session_id, range);
  }
  // Leases all of the file to its writer `session_id`, unless another session may write to it.
  bool grant_whole_file(InodeId inode_id, SessionId session_id);

 private:
  uint64_t send_recall(SessionId session_id, InodeId inode_id);
  // Returns a session other than `session_id` that may have a lease of an earlier term on the file, or zero.
  SessionId find_earlier_writer(InodeId inode_id, SessionId session_id) const;
  // Returns true if the session was one.
  bool remove_earlier_writer(SessionId session_id);

  HolderTable& holders_;
  const OpenTable& opens_;
  const std::function<void()>& release_hook_;
  RangeLeaseIndex index_{std::bind_front(&RangeLeaseTable::send_recall, this)};
  // The files on which sessions may have leases of earlier terms, by file and by session.
  OpenTable earlier_writers_;
  absl::btree_map<SessionId, std::vector<InodeId>> earlier_inode_ids_;
};

}  // namespace ridge
