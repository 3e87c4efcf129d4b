#pragma once

#include <functional>

#include "client/namespace/shard_caller.h"

namespace ridge {

// A process outlives the mount on which it took a lock, and its paths then lead to the next mount at that
// path. So the next mount carries the earlier one's fences for as long as such a process can exist.
class LockInheritance {
 public:
  // `may_be_in_use` returns false once no process can have a file of that mount. `save_changes` returns when
  // the client's earlier changes are saved or discarded. Mutations wait until the shard of `location_id` has
  // answered, and for all shards if such a mount has ever taken a lock.
  LockInheritance(ShardCaller& caller, uint64_t location_id,
                  std::function<bool(const MountIdentity&)> may_be_in_use,
                  std::function<Task<>()> save_changes);

 private:
  Task<> find_earlier_mounts(ShardId location_shard_id);
  Task<> follow_holders(ShardId shard_id);

  ShardCaller& caller_;
  uint64_t location_id_;
  std::function<bool(const MountIdentity&)> may_be_in_use_;
  std::function<Task<>()> save_changes_;
  TaskGroup tasks_;
};

}  // namespace ridge
