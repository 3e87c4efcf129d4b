#pragma once

#include <vector>

#include "cluster/connection.h"
#include "runtime/task_group.h"

namespace ridge {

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
