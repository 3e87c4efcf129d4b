#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <functional>

#include "cluster/connection.h"
#include "protocol/namespace_messages.h"
#include "runtime/synchronization.h"

namespace ridge {

// The locks on which this client's changes may depend. A user depends on the locks that it has taken, and on
// those of add_dependent_user() and add_delegate(). Changes also depend on the locks that cover their user
// (lock_coverage.h). Each mutation carries the fences of all locks on which its users depend, so the shards
// refuse it from the loss of a lock until its release. The buffered writes of these users must therefore be
// saved before each release.
class LockFences {
 public:
  using UserIds = absl::InlinedVector<uint32_t, 2>;

  // `connection` outlives it.
  explicit LockFences(const ClusterConnection& connection) : connection_(connection) {}

  bool has_fences() const { return !files_.empty() || !inherited_holders_.empty() || !mount_fences_.empty(); }
  bool has_fence_on_shard(ShardId shard_id) const;
  // Returns those for an access of `user_id`. With `inode_id`, it includes the locks on that file, and those
  // of the users that `lister` returns for it.
  std::vector<SessionFence> list_fences(uint32_t user_id, InodeId inode_id = {}) const;
  // `lister` returns the users that have unsaved changes of a file.
  void set_writer_lister(std::function<UserIds(InodeId)> lister) { list_writers_ = std::move(lister); }

  bool has_locks_of_other_users(uint32_t user_id) const;
  std::vector<InodeId> list_locked_files() const;
  // Until the file has no lock, `user_id` depends on the locks that its present lock users have on its shard.
  void add_dependent_user(InodeId inode_id, uint32_t user_id);
  // Returns the users that have taken, inherited or depend on a lock, without mere delegates.
  UserIds list_lock_users() const;
  // Until `lock_user_id` leaves list_lock_users(), `user_id` depends on all locks on which that user does.
  void add_delegate(uint32_t user_id, uint32_t lock_user_id) { delegations_.emplace(user_id, lock_user_id); }
  // Returns `lock_user_ids`, the users that depend on their locks through the file, and the delegates of
  // both.
  UserIds list_dependent_users(InodeId inode_id, UserIds lock_user_ids) const;

  // For SetLockRequest::holder_id. Zero if the file has no lock.
  uint64_t get_holder_id(InodeId inode_id) const;
  uint64_t get_acquisition_count(InodeId inode_id) const;

  // Both return kIo if an earlier lock on the file was lost. `initial_acquisition_count` is the result of
  // get_acquisition_count() before the request was sent.
  Status record_acquisition(InodeId inode_id, const SetLockReply& reply, uint32_t user_id);
  Status record_release(InodeId inode_id, const SetLockReply& reply, uint64_t initial_acquisition_count);
  // Call it when the client's last handle of the file ends.
  void remove_fence(InodeId inode_id);

  // For a command that acts for the processes of a mount. All of its accesses then depend on `fences`.
  void set_mount_fences(std::vector<SessionFence> fences) { mount_fences_ = std::move(fences); }

  // Mutations wait until set_inherited_holders() is called for the shard.
  void expect_inherited_holders(ShardId shard_id) { unknown_shard_ids_.insert(shard_id); }
  // The processes that had these holders' locks may now use this client.
  void set_inherited_holders(ShardId shard_id, std::vector<LockHolder> holders);
  bool has_unknown_holders() const { return !unknown_shard_ids_.empty(); }
  Task<Status> wait_for_inherited_holders(Duration timeout);

 private:
  using HolderKey = std::pair<ShardId, uint64_t>;

  struct Dependency {
    auto operator<=>(const Dependency&) const = default;

    uint32_t user_id = 0;
    uint32_t lock_user_id = 0;
    HolderKey holder;
  };

  struct File {
    uint64_t holder_id = 0;
    uint64_t acquisition_count = 0;  // `acquisition_count_` after the file's last acquisition.
    absl::btree_set<Dependency> dependencies;
  };

  void record_fence(const SessionFence& fence);
  void remove_ended_delegations();
  void add_dependency(File& file, const Dependency& dependency);
  SessionFence restrict_to_user(SessionFence fence, uint32_t lock_user_id) const;
  void append_user_fences(uint32_t user_id, std::vector<SessionFence>& fences) const;

  const ClusterConnection& connection_;
  std::function<UserIds(InodeId)> list_writers_ = [](InodeId) { return UserIds(); };
  absl::btree_map<InodeId, File> files_;
  absl::btree_map<Dependency, size_t> file_counts_;             // Of `files_`.
  absl::btree_set<std::pair<uint32_t, uint32_t>> delegations_;  // The arguments of add_delegate().
  absl::btree_map<HolderKey, SessionFence> newest_fences_;
  uint64_t acquisition_count_ = 0;
  absl::btree_map<ShardId, std::vector<LockHolder>> inherited_holders_;
  std::vector<SessionFence> mount_fences_;
  absl::btree_set<ShardId> unknown_shard_ids_;
  Condition inherited_holders_changed_;
};

inline void insert_user_id(LockFences::UserIds& user_ids, uint32_t user_id) {
  if (std::ranges::count(user_ids, user_id) == 0) user_ids.push_back(user_id);
}

}  // namespace ridge
