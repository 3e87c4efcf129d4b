#pragma once

// What the operator functions share: a fresh view of the servers, and requests to all shards.

#include <vector>

#include "cluster/connection.h"
#include "cluster/target_states.h"
#include "runtime/task_group.h"

namespace ridge {

// A wait that finds unplaceable files continues for this long if space may be about to return.
inline constexpr Duration kUnplaceableGracePeriod = 10s;
// Even a wait with a deadline that has passed has this long to find that nothing is pending.
inline constexpr Duration kMinWaitTime = 250ms;

// The targets of `unreachable_target_ids` are kDown in its `map`.
struct ClusterView : GetClusterStatusReply {
  std::vector<TargetId> unreachable_target_ids;  // Up in the root group's map, but they did not answer.
};

enum class ProbeMode : uint8_t {
  kNone,  // The view is about a second old. Otherwise it is no older than the call.
  kAll,
  kSkipStraggler,  // See GetClusterStatusRequest::should_skip_straggler.
};

Task<Result<ClusterView>> fetch_cluster_view(ClusterConnection& connection, ProbeMode mode = ProbeMode::kAll);

// Returns the sorted names of the servers with a target that is down.
std::vector<std::string> list_down_servers(const ClusterMap& map);

// Runs make_task(shard_id) for all shards at once. Returns the results in order, or the first error.
template <typename Value, typename MakeTask>
Task<Result<std::vector<Value>>> run_on_shards(ClusterConnection& connection, MakeTask make_task) {
  std::vector<Task<Result<Value>>> tasks;
  const uint32_t shard_count = connection.get_map()->get_shard_count();
  for (uint32_t id = 1; id <= shard_count; ++id) tasks.push_back(make_task(ShardId{id}));
  std::vector<Value> values;
  for (Result<Value>& result : co_await when_all(std::move(tasks))) {
    RIDGE_CO_ASSIGN(values.emplace_back(), std::move(result));
  }
  co_return values;
}

template <RpcRequest Request>
Task<Result<std::vector<typename Request::Reply>>> call_all_shards(ClusterConnection& connection,
                                                                   Request request) {
  co_return co_await run_on_shards<typename Request::Reply>(
      connection, [&](ShardId shard_id) { return connection.call_shard(shard_id, request); });
}

}  // namespace ridge
