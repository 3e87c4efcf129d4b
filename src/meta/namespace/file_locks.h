#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <utility>
#include <vector>

#include "meta/namespace/file_lock_table.h"
#include "meta/shard.h"
#include "protocol/namespace_messages.h"
#include "runtime/synchronization.h"
#include "runtime/task_group.h"

namespace ridge {

class LockQueue;

// The advisory locks on one shard's inodes. They are stored, so they survive failover. A lock of an expired
// session is lost when another owner asks for it, and then invalidates the session's fence until its release.
// A TestLockRequest with `should_wait` waits in the LockQueue of its file, or leaves it with kUnlocked.
class FileLocks {
 public:
  explicit FileLocks(Shard& shard);

  Task<Result<SetLockReply>> handle_set_lock(const Identity& identity, SetLockRequest request);
  Task<Result<TestLockReply>> handle_test_lock(const Identity& identity, TestLockRequest request);
  Task<Result<EmptyReply>> handle_announce_close(const Identity& identity, AnnounceCloseRequest request);
  Task<Result<ConfirmLocksReply>> handle_confirm_locks(const Identity& identity, ConfirmLocksRequest request);
  Task<Result<EmptyReply>> handle_confirm_fence(const Identity& identity, ConfirmFenceRequest request);
  Task<Result<EmptyReply>> handle_cache_fence(const Identity& identity, CacheFenceRequest request);
  Task<Result<EmptyReply>> handle_register_holder(const Identity& identity,
                                                  RegisterLockHolderRequest request);
  Task<Result<ListLockHoldersReply>> handle_list_holders(const Identity& identity,
                                                         ListLockHoldersRequest request);

  // The inode is being erased.
  void erase_locks(Transaction& transaction, InodeId inode_id);

 private:
  using SessionIds = absl::btree_set<SessionId>;

  // The sequence numbers are those of LockCheckId.
  struct HolderCheck {
    uint64_t requested_sequence = 0;
    uint64_t confirmed_sequence = 0;
    absl::btree_set<InodeId> waiting_inode_ids;
    Condition requested;
  };

  std::shared_ptr<HolderCheck> get_holder_check(SessionId session_id);
  // If the reply has `is_unconfirmed`, the holders have been asked to confirm `check_sequence`.
  TestLockReply test_lock(Transaction& transaction, const TestLockRequest& request, uint64_t check_sequence);
  // `cached_ids` is that of check_revocation().
  Result<SetLockReply> set_lock(RequestContext& context, const SetLockRequest& request,
                                SessionIds& cached_ids);
  bool is_live(const HeldLock& held) const;
  // Returns the locks that decide about `request`: those of its owner, and all conflicting ones or a live
  // one. It may also return others.
  std::vector<HeldLock> load_locks(Transaction& transaction, InodeId inode_id, const HeldLock& request) const;
  // The same with all conflicting locks.
  std::vector<HeldLock> load_conflicting_locks(Transaction& transaction, InodeId inode_id,
                                               const HeldLock& request) const;
  // Returns `locks` without those of expired sessions.
  std::vector<HeldLock> filter_live_locks(std::vector<HeldLock> locks) const;
  // Returns kBusy if other shards cache the fence of an element of `locks` for which `is_lost` holds. It then
  // sets `cached_ids` to the holders of those locks.
  Status check_revocation(const std::vector<HeldLock>& locks,
                          absl::FunctionRef<bool(const HeldLock&)> is_lost, SessionIds& cached_ids) const;
  // Calls `run_request`. If that has set `cached_ids`, it recalls those fences, and calls it once more.
  template <typename RunRequest>
  std::invoke_result_t<RunRequest> run_with_recall(RunRequest run_request, SessionIds& cached_ids);
  // Moves the elements of `locks` for which `is_lost` holds to their holders' lost locks.
  void revoke_locks(Transaction& transaction, InodeId inode_id, std::vector<HeldLock>& locks,
                    absl::FunctionRef<bool(const HeldLock&)> is_lost);
  bool holds_locks(SessionId session_id) const;
  void add_holder(RequestContext& context, const RequestHeader& header, const MountIdentity& mount);
  void limit_holder_count(Transaction& transaction);
  Task<> recall_fences_after_transaction(SessionIds session_ids);
  void replace_locks(Transaction& transaction, InodeId inode_id, const std::vector<HeldLock>& old_locks,
                     const std::vector<HeldLock>& new_locks);
  Task<> wait_for_announced_closes(InodeId inode_id, HeldLock lock);
  // Returns null if the inode has no waiter.
  std::shared_ptr<LockQueue> find_queue(InodeId inode_id) const;
  void mark_queue_changed(InodeId inode_id, const FileLock& lock);
  // Call it outside a transaction.
  void update_queue(InodeId inode_id, LockQueue& queue);
  Task<> run_queue(InodeId inode_id, std::shared_ptr<LockQueue> queue);
  Task<Result<TestLockReply>> wait_in_queue(const Identity& identity, const TestLockRequest& request);
  Task<> wait_for_offers(const SetLockRequest& request);
  bool has_conflict(InodeId inode_id, const HeldLock& lock);
  void end_session(SessionId session_id);

  Shard& shard_;
  FileLockTable table_;
  absl::btree_map<std::pair<SessionId, InodeId>, size_t> holders_;  // The number of locks, which is not zero.
  // When each announced close ends. Only for `holders_`.
  absl::btree_map<std::pair<InodeId, SessionId>, TimePoint> close_deadlines_;
  // For each inode that has locks. Requests share the condition, which outlives the entry.
  absl::flat_hash_map<InodeId, std::shared_ptr<Condition>> change_conditions_;
  absl::flat_hash_map<SessionId, std::shared_ptr<HolderCheck>> holder_checks_;
  uint64_t check_sequence_ = 0;
  absl::flat_hash_map<InodeId, std::shared_ptr<LockQueue>> queues_;
  TaskGroup queue_tasks_;
  TaskGroup recall_tasks_;  // At most one.
};

}  // namespace ridge
