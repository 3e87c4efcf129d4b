#include "cluster/trash_space.h"

#include "protocol/trash_messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kTrimTimeout = 5s;

Task<uint64_t> trim_trash(ClusterConnection& connection, TrimTrashRequest request) {
  const auto reply = co_await with_timeout(kTrimTimeout, connection.call_shard(kTrashLimitShard, request));
  co_return (reply && *reply) ? (*reply)->stored_bytes : 0;
}

}  // namespace

Task<uint64_t> measure_trash(ClusterConnection& connection, PoolId pool_id) {
  return trim_trash(connection, {pool_id});
}

Task<bool> reclaim_trash(ClusterConnection& connection, PoolId pool_id) {
  const uint64_t stored_bytes = co_await trim_trash(connection, {.pool_id = pool_id, .needs_space = true});
  co_return stored_bytes > 0;
}

}  // namespace ridge
