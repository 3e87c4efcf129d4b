#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "meta/namespace/stored_opens.h"
#include "meta/shard.h"
#include "meta/trash/trash_table.h"
#include "protocol/namespace_messages.h"
#include "runtime/task_group.h"

namespace ridge {

class FileLocks;
class FileStore;

// Deletes an inode once it has no name and no session has it open. Until then it is an orphan.
// The trash may keep it afterwards.
//
// An open counts until a SessionReport that is complete until a later time omits the file, so no delay can
// end it early. A new leader deletes no regular file until each session that ever opened one has sent a
// report that is complete until a time of the new term, or has ended. A client opens a leased file without a
// request, so the end of a lease counts as an open.
//
// A session that expires may only be paused, so it keeps its opens for ShardOptions::orphan_retention. For a
// later leader, they are stored as a list at the expiry, and before it in StoredOpens.
//
// After an override of this shard, other shards can have entries that its inodes do not record. Until
// EntryRepairer has found them all, every inode but a directory stays an orphan when it loses its last link.
class InodeLifetime {
 public:
  InodeLifetime(Shard& shard, FileStore& files, FileLocks& file_locks, TrashBudget& trash_budget);

  // Call it before record_open(), in the same transaction.
  Status register_session(RequestContext& context);
  void record_open(RequestContext& context, InodeId inode_id, const OpenOptions& open);
  // The session can now open the file without a request.
  void record_lease(RequestContext& context, InodeId inode_id);
  // Call it before the session gets a range lease, in the same transaction.
  void record_writer(RequestContext& context, InodeId inode_id);
  void record_close(const ReportCloseRequest& request);
  // Call it outside any transaction.
  LeaderTimestamp handle_report(const Caller& caller, SessionId session_id, const SessionReport& report);
  // True if clients should report the close of a file without a name at once, because it may free a quota.
  bool are_orphans_charged() const;
  // Returns KeepAliveReply::charged_orphan_ids.
  std::vector<InodeId> list_charged_orphans(const Caller& caller, SessionId session_id,
                                            const SessionReport& report) const;
  // Call it before the session is closed.
  void release_opens(SessionId session_id) { release_opens_before(session_id, TimePoint::max()); }

  // Erases an inode that has no name, or stores it as an orphan.
  void release_unlinked(Transaction& transaction, Inode& inode);
  // Erases an inode that has no name, even if it is open.
  void erase_inode(Transaction& transaction, Inode& inode);
  // For an inode whose load fails with kCorrupt. Neither an open nor the trash keeps it, because nobody can
  // read it.
  void unlink_damaged_inode(Transaction& transaction, InodeId inode_id, const Link& link);
  // An orphan got its first name. The caller stores it.
  void adopt_orphan(Transaction& transaction, Inode& inode);
  bool is_orphan(InodeId inode_id) const { return orphan_ids_.contains(inode_id); }
  bool may_be_open(InodeId inode_id) const;
  // The same without the opens that expired sessions retain.
  bool may_be_open_in_live_session(InodeId inode_id) const;
  // The same by the stored and reported opens alone, also while sessions have not reported to a new leader.
  bool has_known_live_open(InodeId inode_id) const;
  // Call it once every entry of this shard's inodes is recorded again after an override.
  void confirm_links();
  bool may_lack_links() const { return may_lack_links_; }
  TrashTable& get_trash() { return trash_; }

 private:
  // `open_time` is the latest time at which the open may take place.
  void record_open(SessionId session_id, InodeId inode_id, TimePoint open_time);
  OpenState get_open_state(SessionId session_id, InodeId inode_id) const;
  bool is_expired(SessionId session_id) const;
  void release_opens_before(SessionId session_id, TimePoint end_time);
  // For an inode that has no name and is not open. Erases it, unless the trash keeps it.
  void retire_inode(Transaction& transaction, Inode& inode);
  void store_orphan(Transaction& transaction, InodeId inode_id);
  // Removes the files that are no longer open from the list of a session that has resumed.
  void update_open_files(SessionId session_id);
  // `inode_ids` are sorted.
  void store_open_files(Transaction& transaction, SessionId session_id, std::vector<InodeId> inode_ids);
  void retain_orphans(Transaction& transaction, SessionId session_id);
  Task<> end_retentions();
  // Ends the retention if it is due, and otherwise stores its remaining time.
  void advance_retention(SessionId session_id);
  Task<> reclaim_orphans();
  // Returns false if it must be tried again later.
  bool reclaim_orphan(InodeId inode_id);

  Shard& shard_;
  FileStore& files_;
  FileLocks& file_locks_;
  TrashTable trash_;
  TimePoint start_time_ = get_time();
  bool may_lack_links_ = false;  // From an override until confirm_links().
  absl::flat_hash_map<SessionId, absl::flat_hash_map<InodeId, TimePoint>> open_times_;
  absl::btree_set<SessionId> unreported_session_ids_;  // They may have opened files in earlier terms.
  // Until when each expired session keeps its opens.
  absl::btree_map<SessionId, TimePoint> retention_end_times_;
  absl::flat_hash_map<SessionId, std::vector<InodeId>> stored_open_ids_;  // As of store_open_files().
  Condition retention_added_;
  OpenTable presumed_opens_;   // The opens for which the end of a lease is the only evidence.
  OpenTable reported_closes_;  // The opens that an expired session does not retain.
  OpenTable orphan_holders_;   // The opens that are stored in the records of the orphans.
  absl::btree_set<InodeId> orphan_ids_;
  absl::btree_set<InodeId> candidate_ids_;  // Orphans that may no longer be open.
  Condition candidates_changed_;
  StoredOpens stored_opens_{shard_.get_leadership(), [this] { return shard_.get_map().format_version; },
                            std::bind_front(&InodeLifetime::get_open_state, this)};
  TaskGroup tasks_;
};

}  // namespace ridge
