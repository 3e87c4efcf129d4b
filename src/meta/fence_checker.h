#pragma once

#include <absl/container/btree_map.h>

#include "cluster/connection.h"
#include "protocol/session_messages.h"

namespace ridge {

// Confirms that a session still holds its locks on other shards. Each confirmation renews them there,
// so it is valid for a part of the session timeout, however long the client's request was delayed.
class FenceChecker {
 public:
  FenceChecker(ShardId shard_id, ClusterConnection& connection, Duration session_timeout)
      : shard_id_(shard_id), connection_(connection), validity_period_(session_timeout / 3) {}

  // Returns kIo if a lock of RequestHeader::lock_fences is lost, and kBusy if its shard does not answer. A
  // success holds only until the caller suspends.
  Task<Status> confirm_fences(const RequestHeader& header);

 private:
  const ShardId shard_id_;
  ClusterConnection& connection_;
  const Duration validity_period_;
  // The flag is set if the fence's own session asked. That confirmation ends when the session closes, so it
  // does not hold for the next mount, a command or a tree job.
  absl::btree_map<std::pair<SessionFence, bool>, TimePoint> expiry_times_;
};

}  // namespace ridge
