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

class WorkOfOneServer : public FileCluster {
 protected:
  Task<uint64_t> count_scanned_records() {
    const uint64_t total_count = (co_await get_counters()).statistics.scanned_record_count;
    co_return total_count - std::exchange(previous_count_, total_count);
  }

  // Adds files elsewhere while the server is down. Returns the records read by `status`, by `resync wait` and
  // for its restart.
  Task<std::vector<uint64_t>> measure_outage(std::string server, size_t file_count) {
    cluster->get_host(server).kill();
    co_await sleep_for(5s);
    co_await put_files(file_count, 10, kThreeMirrors, fmt::format("{}-", file_count));
    co_await sleep_for(5s);
    co_await count_scanned_records();
    std::vector<uint64_t> counts;
    EXPECT_GT((co_await get_status()).counts.degraded_file_count, 0);
    counts.push_back(co_await count_scanned_records());
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    counts.push_back(co_await count_scanned_records());
    cluster->start_node(server);
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
    counts.push_back(co_await count_scanned_records());
    co_return counts;
  }

  Task<uint64_t> count_log_entries() {
    const Address address = get_connection().get_map()->meta_nodes[0].address;
    const auto reply = co_await get_connection().call_node(address, kNodeRoute, GetReplicaStatusRequest{});
    co_return std::ranges::find(reply.value().groups, ShardId{1}, &GroupStatus::shard_id)->commit_index;
  }

 private:
  uint64_t previous_count_ = 0;
};

SIMULATION_TEST_F(WorkOfOneServer, DoesNotGrowWithTheStore) {
  co_await start_cluster({.storage_count = 5});
  const std::vector<TestFile> files = co_await put_files(10, 10, kThreeMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  const std::string server = co_await get_server(files[0], 1);
  const std::vector<uint64_t> counts_at_300_files = co_await measure_outage(server, 290);
  EXPECT_THAT(counts_at_300_files, testing::Each(testing::AllOf(testing::Gt(0), testing::Le(20))));
  EXPECT_EQ(co_await measure_outage(server, 2700), counts_at_300_files);

  cluster->get_host(server).pause();
  co_await sleep_for(15s);
  EXPECT_TRUE(has_down_target(*get_connection().get_map()));
  cluster->get_host(server).resume();
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  EXPECT_EQ(co_await count_scanned_records(), 0);

  co_await destroy_server(server);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  EXPECT_EQ(co_await count_scanned_records(), counts_at_300_files.back());
  co_await expect_clean_check();
}

SIMULATION_TEST_F(WorkOfOneServer, ItsDeletionsCostNothingWhileItIsDown) {
  // An idle shard logs a digest point at this interval, and its running time every 10 minutes.
  co_await start_cluster({.thread_count = 1,
                          .shard_count = 1,
                          .meta = {.root = {.failure_delay = 1h}, .replica = {.min_digest_interval = 24h}}});
  const TestFile file = co_await put_protected_file("file", 10, kTwoMirrors);
  const std::string server = co_await get_server(file, 1);
  cluster->get_host(server).pause();
  co_await remove_file(file);
  co_await sleep_for(21min);
  const uint64_t entry_count = co_await count_log_entries();
  co_await sleep_for(8min);
  EXPECT_EQ(co_await count_log_entries(), entry_count);
  cluster->get_host((co_await cluster->find_leader_name(ShardId{1})).value()).kill();
  co_await sleep_for(10s);
  cluster->get_host(server).resume();
  co_await sleep_for(20s);
  EXPECT_EQ((co_await get_disk_totals()).blob_count, 0);
  co_await expect_clean_check();
}

class RestartScan : public FileCluster {
 protected:
  // Returns during the scan for a restart of `server`, which is then paused, so that the scan cannot proceed.
  Task<> stall_scan(std::string server) {
    cluster->get_host(server).kill();
    cluster->start_node(server);
    while ((co_await get_counters()).unchecked_target_count == 0) co_await sleep_for(100us);
    cluster->get_host(server).pause();
  }
};

SIMULATION_TEST_F(RestartScan, DoesNotDelayTheScanOfAFailure) {
  co_await start_cluster({.storage_count = 3, .shard_count = 1});
  const std::vector<TestFile> files = co_await put_files(3000, 10, kThreeMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  const std::string restarted_server = co_await get_server(files[0], 1);
  const std::string failed_server = co_await get_server(files[0], 2);
  co_await stall_scan(restarted_server);
  TaskGroup tasks;
  tasks.spawn(destroy_server(failed_server));
  std::optional<WaitOutcome> outcome;
  tasks.spawn(store_result(wait_for_resync(), outcome));
  co_await sleep_for(1500ms);
  const ShardStatus status = co_await get_counters();
  EXPECT_GT(status.unchecked_target_count, 0);
  EXPECT_EQ(status.counts.degraded_file_count, files.size());
  EXPECT_EQ(outcome, std::nullopt);

  // restart_leader() would wait for the paused server.
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(ShardId{1}));
  cluster->get_host(leader_name).crash();
  cluster->start_node(leader_name);
  cluster->get_host(restarted_server).resume();
  co_await tasks.join();
  EXPECT_NE(outcome, WaitOutcome::kProtected);
  cluster->start_node("storage-3");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(ClusterStatus, AWaitNoticesAServerThatStopsDuringIt) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("early", 1000, kTwoMirrors);
  co_await set_paused(true);
  const TestFile late_file = co_await put_file("late", 1000, kTwoMirrors);
  std::optional<WaitOutcome> outcome;
  TaskGroup wait;
  wait.spawn(store_result(wait_for_resync(), outcome));
  co_await sleep_for(2s);
  cluster->get_host(co_await get_server(file, 1)).kill();
  co_await remove_file(late_file);
  co_await wait.join();
  EXPECT_EQ(outcome, WaitOutcome::kProtected);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 1);
}

}  // namespace
}  // namespace ridge
