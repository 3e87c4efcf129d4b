#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "protocol/namespace_messages.h"
#include "runtime/synchronization.h"

namespace ridge {

// The locks on which this client's changes may depend. Each mutation carries the fences of all of them, so
// the shards refuse it from the loss of a lock until its release. Buffered writes must therefore be saved
// before each release.
class LockFences {
 public:
  bool has_fences() const { return !file_counts_.empty() || !inherited_holders_.empty(); }
  // With `user_id`, only those of that user's locks.
  std::vector<SessionFence> list_fences(std::optional<uint32_t> user_id = std::nullopt) const;
  // For SetLockRequest::holder_id. Zero if the file has no lock.
  uint64_t get_holder_id(InodeId inode_id) const;
  uint64_t get_acquisition_count(InodeId inode_id) const;

  // Both return kIo if an earlier lock on the file was lost. `initial_acquisition_count` is the result of
  // get_acquisition_count() before the request was sent.
  Status record_acquisition(InodeId inode_id, const SetLockReply& reply, uint32_t user_id);
  Status record_release(InodeId inode_id, const SetLockReply& reply, uint64_t initial_acquisition_count);
  // Call it when the client's last handle of the file ends.
  void remove_fence(InodeId inode_id);

  // Mutations wait until set_inherited_holders() is called for the shard.
  void expect_inherited_holders(ShardId shard_id) { unknown_shard_ids_.insert(shard_id); }
  // The processes that had these holders' locks may now use this client.
  void set_inherited_holders(ShardId shard_id, std::vector<LockHolder> holders);
  bool has_unknown_holders() const { return !unknown_shard_ids_.empty(); }
  Task<Status> wait_for_inherited_holders(Duration timeout);

 private:
  using HolderKey = std::pair<ShardId, uint64_t>;

  struct File {
    uint64_t holder_id = 0;
    uint64_t acquisition_count = 0;  // `acquisition_count_` after the file's last acquisition.
    absl::btree_set<uint32_t> user_ids;
  };

  void record_fence(const SessionFence& fence);

  absl::btree_map<InodeId, File> files_;
  absl::btree_map<std::pair<HolderKey, uint32_t>, size_t> file_counts_;  // Of `files_`, for each user.
  absl::btree_map<HolderKey, SessionFence> newest_fences_;
  uint64_t acquisition_count_ = 0;
  absl::btree_map<ShardId, std::vector<LockHolder>> inherited_holders_;
  absl::btree_set<ShardId> unknown_shard_ids_;
  Condition inherited_holders_changed_;
};

}  // namespace ridge
