#include <gmock/gmock.h>

#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class ClusterStatus : public FileCluster {};

SIMULATION_TEST_F(ClusterStatus, NamesTheShardsThatDoNotAnswer) {
  co_await start_cluster({.shard_count = 6, .replica_count = 1});
  const ClusterMap map = *get_connection().get_map();
  const MetaNodeInfo& node = map.meta_nodes[to_integer(map.shards[0].replicas[0]) % map.meta_nodes.size()];
  std::vector<ShardId> expected_ids;
  for (const ShardInfo& shard : map.shards) {
    if (shard.replicas[0] == node.id) expected_ids.push_back(shard.id);
  }
  cluster->get_host(node.name).kill();
  const TimePoint start_time = get_time();
  CO_ASSERT_ASSIGN(const ClusterView view, co_await fetch_cluster_view(get_connection()));
  CO_ASSERT_ASSIGN(const PartialFileStatus status, co_await get_partial_file_status(get_connection(), &view));
  EXPECT_LT(get_time() - start_time, 6s);
  EXPECT_EQ(status.unavailable_shard_ids, expected_ids);
  EXPECT_FALSE(status.is_exact());
}

SIMULATION_TEST_F(ClusterStatus, AWaitNoticesAServerThatStopsDuringIt) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("early", 1000, kTwoMirrors);
  co_await set_paused(true);
  const TestFile late_file = co_await put_file("late", 1000, kTwoMirrors);
  std::optional<WaitOutcome> outcome;
  TaskGroup wait;
  wait.spawn(task_internal::store_result(wait_for_resync(), outcome));
  co_await sleep_for(2s);
  cluster->get_host(co_await get_server(file, 1)).kill();
  co_await remove_file(late_file);
  co_await wait.join();
  EXPECT_EQ(outcome, WaitOutcome::kProtected);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 1);
}

}  // namespace
}  // namespace ridge
