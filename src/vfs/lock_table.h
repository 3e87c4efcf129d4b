#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "client/namespace/namespace_client.h"

namespace ridge {

// The locks that this mount holds on the shards for the kernel's lock owners.
//
// An owner id is the address of a descriptor table or of an open file description. The kernel can reuse the
// second before it sends the old description's RELEASE, so each locked range belongs to the handle that
// locked it last, and a RELEASE unlocks only those of its handle. The requests of one owner run one at a
// time. An unlock that fails in an outage is repeated until the shard has it.
class LockTable {
 public:
  explicit LockTable(NamespaceClient& names) : names_(names) {}

  // `handler` runs after each acquisition, with the lock's shard. If it fails with kUnreachable, so does
  // that.
  void set_acquisition_handler(std::function<Task<Status>(ShardId)> handler) {
    acquisition_handler_ = std::move(handler);
  }

  // A conflict is kWouldBlock. If `is_abandoned` returns true before the result is known, or the outcome
  // stays unknown, the owner's locks return to their earlier state. Do not cancel it.
  // The loss of the lock fences `user_id`.
  Task<Status> try_lock(InodeId inode_id, uint64_t handle_id, FileLock lock, uint32_t user_id,
                        std::function<bool()> is_abandoned);
  Task<Status> unlock_range(InodeId inode_id, FileLock lock);
  Task<Status> unlock_handle(InodeId inode_id, uint64_t handle_id);

  // Returns the strongest mode that the owner of `lock` holds in its range.
  LockMode get_held_mode(InodeId inode_id, const FileLock& lock) const;
  // False if unlock_range() would send nothing.
  bool has_owner(InodeId inode_id, const FileLock& lock) const { return owners_.contains({inode_id, lock}); }
  // False if unlock_handle() would send nothing.
  bool has_handle(InodeId inode_id, uint64_t handle_id) const {
    return !list_owners(inode_id, handle_id).empty();
  }
  // True if an owner other than the POSIX owner `owner_id` holds a lock through the handle.
  bool has_other_holder(InodeId inode_id, uint64_t handle_id, uint64_t owner_id) const;
  // True from the first POSIX lock of `owner_id` until it has closed, or wholly unlocked, each such file.
  bool has_posix_owner(uint64_t owner_id) const { return posix_owner_ids_.contains(owner_id); }
  bool has_exclusive_flock(InodeId inode_id, uint64_t handle_id) const;
  // These return the users that have requested the locks of the owner of `lock`, and of the handle's owners.
  LockFences::UserIds list_owner_users(InodeId inode_id, const FileLock& lock) const;
  LockFences::UserIds list_handle_users(InodeId inode_id, uint64_t handle_id) const;

 private:
  struct OwnerKey {
    OwnerKey(InodeId id, const FileLock& lock) : inode_id(id), kind(lock.kind), owner_id(lock.owner_id) {}
    auto operator<=>(const OwnerKey&) const = default;

    InodeId inode_id;
    LockKind kind;
    uint64_t owner_id;
  };

  struct Owner {
    RangeList get_locked_ranges() const;
    void remove_ranges(const RangeList& ranges);

    absl::btree_map<uint64_t, RangeList>
        ranges_by_handle;  // Disjoint. A failed request leaves an empty list.
    RangeList exclusive_ranges;
    LockFences::UserIds user_ids;
    std::deque<FileLock> pending_releases;  // The unlocks and downgrades that the shard has not confirmed.
    bool is_retrying = false;
    uint32_t reference_count = 0;
    Semaphore mutex{1};
  };

  class OwnerReference;

  std::vector<OwnerKey> list_owners(InodeId inode_id, uint64_t handle_id) const;
  // The caller holds the owner's mutex.
  Task<Status> send_pending_releases(const OwnerReference& owner);
  Task<> retry_pending_releases(OwnerKey key);

  NamespaceClient& names_;
  std::function<Task<Status>(ShardId)> acquisition_handler_;
  std::map<OwnerKey, Owner> owners_;
  std::set<std::pair<uint64_t, OwnerKey>> handle_owners_;  // The keys of each `ranges_by_handle`.
  std::multiset<uint64_t> posix_owner_ids_;                // Of the keys of `owners_` with LockKind::kPosix.
  TaskGroup retry_tasks_;
};

// The kernel has checked that the descriptor permits the lock.
inline Credentials make_lock_credentials(uint32_t user_id = 0) {
  return {.user_id = user_id, .is_prechecked = true};
}

}  // namespace ridge
