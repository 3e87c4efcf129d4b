#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "meta/shard.h"
#include "runtime/task_group.h"

namespace ridge {

struct Namespace;

// Deletes an inode once it has no name and no session has it open. Until then it is an orphan.
//
// Opens are only in the leader's memory, so open and close cost no log write. An open counts until the
// session's second keep-alive after it, and from then on for as long as the keep-alives list the file. A new
// leader deletes no regular file until each session that ever opened one has reported twice or has ended.
// A client opens a leased file without a request, so the end of a lease counts as an open.
class InodeLifetime {
 public:
  explicit InodeLifetime(Namespace& space);

  // Call it before record_open(), in the same transaction.
  Status register_session(RequestContext& context);
  void record_open(SessionId session_id, InodeId inode_id);
  // `open_inode_ids` are on this shard. Call it outside any transaction.
  void handle_keep_alive(const Caller& caller, SessionId session_id, std::span<const InodeId> open_inode_ids);

  // Erases an inode that has no name, or stores it as an orphan.
  void release_unlinked(Transaction& transaction, Inode& inode);
  // An orphan got its first name. The caller stores it.
  void adopt_orphan(Transaction& transaction, Inode& inode);
  bool is_orphan(InodeId inode_id) const { return orphan_ids_.contains(inode_id); }

 private:
  // Each element counts once in the shard's OpenTable.
  struct SessionOpens {
    std::vector<InodeId> recent_ids;  // Opened since the last keep-alive.
    std::vector<InodeId> older_ids;   // Listed in the last keep-alive, or opened in the interval before it.
  };

  bool may_be_open(InodeId inode_id) const;
  void release_opens(SessionId session_id, const std::vector<InodeId>& inode_ids);
  void mark_reported(SessionId session_id, uint32_t report_count);
  void end_session(SessionId session_id);
  void erase_inode(Transaction& transaction, Inode& inode);
  Task<> reclaim_orphans();
  // Returns false if it must be tried again later.
  bool reclaim_orphan(InodeId inode_id);

  Namespace& space_;
  absl::flat_hash_map<SessionId, SessionOpens> session_opens_;
  absl::btree_map<SessionId, uint32_t> missing_report_counts_;  // Of the sessions of earlier terms.
  absl::btree_set<InodeId> orphan_ids_;
  absl::btree_set<InodeId> candidate_ids_;  // Orphans that may no longer be open.
  Condition candidates_changed_;
  TaskGroup tasks_;
};

}  // namespace ridge
