#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/synchronization.h"

namespace ridge {

// Locks of the root directory's shard. Shard 0 has no inodes, so no inode has these ids.
inline constexpr InodeId kDirectoryMoveLockId{1};
inline constexpr InodeId kQuotaTableLockId{2};

// The inodes and directory entries that a prepared cross-shard transaction is going to change. Namespace
// requests neither read nor change them until it is decided, which makes the transaction look atomic.
//
// A failed check returns kBusy and leaves a wait request: Shard then runs the request's body again once a
// lock has been released. Code that must not wait takes the request back.
class IntentLocks {
 public:
  Status check_inode(InodeId inode_id);
  Status check_entry(const std::string& key);
  // Checks the entries with a key in [begin_key, end_key), also those that do not exist yet. It ignores the
  // locks that were set after get_last_lock_sequence() returned `last_lock_sequence`.
  Status check_entry_range(const std::string& begin_key, const std::string& end_key,
                           uint64_t last_lock_sequence = UINT64_MAX);
  uint64_t get_last_lock_sequence() const { return last_lock_sequence_; }
  // has_waiting_listing() holds while a result exists. No further entry of the directory is locked then.
  std::shared_ptr<void> register_waiting_listing(InodeId directory_id);
  bool has_waiting_listing(InodeId directory_id) const;
  bool is_inode_locked(InodeId inode_id) const { return inode_ids_.contains(inode_id); }
  bool has_inode_locks() const { return !inode_ids_.empty(); }
  std::vector<InodeId> list_locked_inodes() const;
  // Returns once the inode is not locked, or kBusy at `deadline`. Call it outside any transaction.
  Task<Status> wait_for_inode(InodeId inode_id, TimePoint deadline);
  // The directory move lock. An exclusive holder has kDirectoryMoveLockId, and shared ones are counted.
  Status check_directory_move_lock(bool is_exclusive);
  void set_shared_move_lock(bool is_locked);
  // Returns in arrival order, once that check passes or after a few seconds. Later callers wait for the
  // result.
  Task<Semaphore::Permit> wait_for_directory_move_lock(bool is_exclusive);
  // These two let a request wait in the same way for something other than a lock.
  Error request_wait(std::string reason);
  void wake_waiters() { released_.notify_all(); }
  bool take_wait_request() { return std::exchange(has_wait_request_, false); }

  // Locks are not counted.
  void set_inode_lock(InodeId inode_id, bool is_locked);
  void set_entry_lock(const std::string& key, bool is_locked);

  Condition::Awaiter wait_for_release(TimePoint deadline) { return released_.wait_until(deadline); }

 private:
  absl::flat_hash_set<InodeId> inode_ids_;
  absl::btree_map<std::string, uint64_t> entry_keys_;  // With the sequence number of each lock.
  uint64_t last_lock_sequence_ = 0;
  absl::flat_hash_map<InodeId, std::weak_ptr<void>> waiting_listings_;
  size_t shared_move_lock_count_ = 0;
  Semaphore directory_move_queue_{1};
  bool has_wait_request_ = false;
  Condition released_;
};

}  // namespace ridge
