#pragma once

#include <functional>
#include <map>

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

  // For an earlier mount that still runs, and has taken a lock on the shard. After a success, the client's
  // changes carry its fence.
  Task<Status> update_holders(ShardId shard_id);

 private:
  struct Follower {
    bool is_running = false;
    uint64_t request_count = 0;  // Of the calls of update_holders().
    uint64_t served_count = 0;
    Condition changed;
  };

  Task<> find_earlier_mounts(ShardId location_shard_id);
  Follower& start_follower(ShardId shard_id);
  Task<> follow_holders(ShardId shard_id, Follower& follower);

  ShardCaller& caller_;
  uint64_t location_id_;
  std::function<bool(const MountIdentity&)> may_be_in_use_;
  std::function<Task<>()> save_changes_;
  Event earlier_mounts_found_;
  std::map<ShardId, Follower> followers_;
  bool has_logged_holder_ = false;
  TaskGroup tasks_;
};

}  // namespace ridge
