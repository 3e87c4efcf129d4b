#include "cluster/trash_space.h"

#include "protocol/trash_messages.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

constexpr Duration kQueryTimeout = 5s;

Task<TrimTrashRequest::Reply> trim_trash(ClusterConnection& connection, TrimTrashRequest request) {
  const auto reply = co_await with_timeout(kQueryTimeout, connection.call_shard(kTrashLimitShard, request));
  co_return (reply && *reply) ? **reply : TrimTrashRequest::Reply();
}

}  // namespace

Task<uint64_t> measure_trash(ClusterConnection& connection, PoolId pool_id) {
  co_return (co_await trim_trash(connection, {pool_id})).stored_bytes;
}

Task<bool> reclaim_trash(ClusterConnection& connection, PoolId pool_id, std::vector<TargetId> full_target_ids,
                         uint64_t& round_id) {
  const TrimTrashRequest::Reply reply =
      co_await trim_trash(connection, {pool_id, std::move(full_target_ids), round_id});
  if (reply.round_id != 0) round_id = reply.round_id;
  co_return reply.may_gain_space;
}

Task<GetSpaceActivityReply> get_space_activity(ClusterConnection& connection) {
  const auto reply =
      co_await with_timeout(kQueryTimeout, connection.call_shard(kRootShard, GetSpaceActivityRequest{}));
  co_return (reply && *reply) ? **reply : GetSpaceActivityReply{};
}

}  // namespace ridge
