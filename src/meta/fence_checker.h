#pragma once

#include <absl/container/btree_map.h>

#include "cluster/connection.h"
#include "meta/fence_messages.h"

namespace ridge {

// Confirms that a session still holds its locks on other shards, and caches that for a part of the session
// timeout. The lock's shard recalls the confirmation before another owner gets the lock. Before format
// version 6, it renews the lock instead (journal/920-recalled-fence-confirmations.md).
class FenceChecker {
 public:
  FenceChecker(ShardId shard_id, ClusterConnection& connection, Duration session_timeout)
      : shard_id_(shard_id), connection_(connection), validity_period_(session_timeout / 3) {}

  // Returns kIo if a lock of RequestHeader::lock_fences is lost, and kBusy if its shard does not answer. A
  // success holds only until the caller suspends.
  Task<Status> confirm_fences(const RequestHeader& header);

  // Also makes the confirmations that are in flight start again.
  void erase_confirmations(const RecallFencesRequest& request);

 private:
  Task<Result<EmptyReply>> request_confirmation(SessionId session_id, SessionFence fence);

  const ShardId shard_id_;
  ClusterConnection& connection_;
  const Duration validity_period_;
  // By fence and requesting session. Before format version 6, the confirmation for the fence's own session
  // ends when that closes. Since then, the one for a command does not renew the lock for the next mount.
  absl::btree_map<std::pair<SessionFence, SessionId>, TimePoint> expiry_times_;
  uint64_t recall_count_ = 0;
};

}  // namespace ridge
