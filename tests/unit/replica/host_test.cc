#include "replica/round_pacer.h"
#include "unit/replica/counter_cluster.h"

namespace ridge {
namespace {

constexpr ShardId kShard{1};
constexpr CounterRequest kIncrement{.amount = 1};

struct ReplicaHostTest {
  Task<> start_cluster(size_t node_count, uint32_t group_count = 1) {
    co_await cluster.start(node_count, node_count, group_count);
    CO_ASSERT_TRUE(co_await wait_for_convergence());
    CO_ASSERT_EQ(co_await cluster.call_leader(kShard, kIncrement), 1);
  }

  Task<bool> wait_for_convergence() {
    return wait_until([this] { return cluster.is_converged(); });
  }

  // Writes more than `retained_log_bytes` in the time of a large snapshot.
  Task<> write_forever() {
    while (true) co_await cluster.call_leader(kShard, {.amount = 1, .copy_count = 100});
  }

  void set_disk_latency(size_t node_count, Duration latency) {
    for (size_t index = 0; index < node_count; ++index) {
      cluster.get_host(index).get_disk().set_conditions({.latency = {latency, latency}});
    }
  }

  CounterCluster cluster;
};

// The durations in these tests are virtual time.
SIMULATION_TEST_F(ReplicaHostTest, ReplacesPausedLeaderQuickly) {
  co_await start_cluster(3);
  Duration max_delay{};
  for (uint64_t round = 0; round < 200; ++round) {
    const TimePoint pause_time = get_time();
    cluster.get_host(0).pause();
    CO_ASSERT_TRUE(co_await wait_until([this] { return cluster.find_leader(kShard) > 0; }));
    CO_ASSERT_EQ(co_await cluster.call_leader(kShard, kIncrement), round + 2);
    max_delay = std::max(max_delay, get_time() - pause_time);
    cluster.get_host(0).resume();
    CO_ASSERT_TRUE(co_await wait_for_convergence());
  }
  testing::Test::RecordProperty("max_delay_ms", std::to_string(max_delay / 1ms));
  EXPECT_LT(max_delay, 2500ms);
}

Task<> call_repeatedly(CounterCluster& cluster, int call_count) {
  for (int index = 0; index < call_count; ++index) co_await cluster.call_leader(kShard, kIncrement);
}

// Returns the time until each of `caller_count` callers has made `call_count` calls.
Task<Duration> time_callers(CounterCluster& cluster, int caller_count, int call_count) {
  const TimePoint start_time = get_time();
  TaskGroup callers;
  for (int index = 0; index < caller_count; ++index) callers.spawn(call_repeatedly(cluster, call_count));
  co_await callers.join();
  co_return get_time() - start_time;
}

Task<> start_pacing(CounterCluster& cluster) {
  co_await time_callers(cluster, 4 * RoundPacer::kMinTransactionCount, 2);
}

SIMULATION_TEST_F(ReplicaHostTest, FewCallersAreNotPaced) {
  constexpr int kCallCount = 50;
  cluster.options.get_round_interval = [] { return 40ms; };
  co_await start_cluster(3);
  co_await start_pacing(cluster);
  co_await sleep_for(RoundPacer::kPacingTime);
  for (const int caller_count : {1, RoundPacer::kMinTransactionCount - 1}) {
    const Duration elapsed_time = co_await time_callers(cluster, caller_count, kCallCount);
    EXPECT_LT(elapsed_time, (kCallCount - 1) * RoundPacer::kMaxIntervalPerTransaction) << caller_count;
  }
}

SIMULATION_TEST_F(ReplicaHostTest, RoundIntervalGrowsWithWaitingTransactions) {
  static constexpr Duration kHostInterval = 40ms;
  constexpr int kCallCount = 20;
  cluster.options.get_round_interval = [] { return kHostInterval; };
  co_await start_cluster(3);
  co_await call_repeatedly(cluster, 1);
  for (const int caller_count : {1, 5, 50}) {
    const Duration interval = std::min(kHostInterval, caller_count * RoundPacer::kMaxIntervalPerTransaction);
    co_await start_pacing(cluster);
    const Duration elapsed_time = co_await time_callers(cluster, caller_count, kCallCount);
    EXPECT_GE(elapsed_time, kCallCount * interval / 2) << caller_count;
    EXPECT_LT(elapsed_time, kCallCount * interval * 2) << caller_count;
  }
}

SIMULATION_TEST_F(ReplicaHostTest, PacedRoundsCarryAllWaitingRequests) {
  static constexpr Duration kInterval = RoundPacer::kMaxIntervalPerTransaction;
  cluster.options.get_round_interval = [] { return kInterval; };
  co_await start_cluster(3);
  co_await start_pacing(cluster);
  uint64_t value = co_await cluster.call_leader(kShard, {.amount = 0});
  for (const uint64_t amount : {0, 1}) {
    const TimePoint start_time = get_time();
    for (int index = 0; index < 50; ++index)
      CO_ASSERT_EQ(co_await cluster.call_leader(kShard, {.amount = amount}), value += amount);
    // A request waits for the next round, not for the next tick.
    EXPECT_GE(get_time() - start_time, 49 * kInterval);
    EXPECT_LT(get_time() - start_time, 100 * kInterval);
  }
  const TimePoint start_time = get_time();
  std::vector<Task<uint64_t>> calls;
  while (calls.size() < 50) calls.push_back(cluster.call_leader(kShard, kIncrement));
  EXPECT_EQ(std::ranges::max(co_await when_all(std::move(calls))), value + 50);
  EXPECT_LT(get_time() - start_time, 5 * kInterval);
}

SIMULATION_TEST_F(ReplicaHostTest, SlowDisksAndShortPausesCauseNoElection) {
  co_await start_cluster(3);
  const uint64_t term = cluster.get_status(0, kShard)->term;
  set_disk_latency(3, 3s);
  for (size_t index = 0; index < 6; ++index) {
    cluster.get_host(index % 3).pause();
    co_await sleep_for(700ms);
    cluster.get_host(index % 3).resume();
    CO_ASSERT_OK(co_await cluster.call_node(0, kShard, kIncrement));
  }
  EXPECT_EQ(cluster.get_status(1, kShard)->term, term);
}

SIMULATION_TEST_F(ReplicaHostTest, SlowDiskOfAnyReplicaDelaysNoCommitForATick) {
  co_await start_cluster(3);
  for (size_t round = 0; round < 30; ++round) {
    set_disk_latency(3, 200us);
    for (const TimePoint end_time = get_time() + 1500ms; get_time() < end_time; co_await sleep_for(20ms))
      CO_ASSERT_OK(co_await cluster.call_node(0, kShard, kIncrement));
    cluster.get_host(round % 3).get_disk().set_conditions({.latency = {150ms, 150ms}});
    for (int count = 0; count < 10; ++count)
      CO_ASSERT_TRUE(co_await with_timeout(25ms, cluster.call_node(0, kShard, kIncrement)));
  }
}

SIMULATION_TEST_F(ReplicaHostTest, ElectsLeaderWhileSyncsOutlastTheElectionTimeout) {
  co_await start_cluster(5);
  set_disk_latency(5, 2s);
  cluster.get_host(0).kill();
  EXPECT_EQ(co_await with_timeout(60s, cluster.call_leader(kShard, kIncrement)), 2);
}

SIMULATION_TEST_F(ReplicaHostTest, ReadWaitsOnlyForTheWritesThatItSaw) {
  co_await start_cluster(3);
  set_disk_latency(3, 3s);
  EXPECT_FALSE(co_await with_timeout(100ms, cluster.call_node(0, kShard, kIncrement)));
  EXPECT_EQ(co_await with_timeout(100ms, cluster.call_leader(kShard, {.counter_id = 1})), 0);
  EXPECT_FALSE(co_await with_timeout(100ms, cluster.call_leader(kShard, {})));
  EXPECT_EQ(co_await cluster.call_leader(kShard, {}), 2);
}

SIMULATION_TEST_F(ReplicaHostTest, StalledStoresCauseNoElection) {
  co_await start_cluster(3);
  const uint64_t term = cluster.get_status(0, kShard)->term;
  cluster.stall_probability = 1;
  EXPECT_EQ(co_await cluster.call_leader(kShard, kIncrement), 2);
  co_await sleep_for(10s);
  EXPECT_EQ(co_await cluster.call_leader(kShard, {}), 2);
  cluster.stall_probability = 0;
  EXPECT_TRUE(co_await wait_for_convergence());
  EXPECT_EQ(cluster.get_status(0, kShard)->term, term);
}

SIMULATION_TEST_F(ReplicaHostTest, LeaderWithAStalledStoreHandsOver) {
  co_await start_cluster(3);
  cluster.stalled_node_index = 0;
  for (int count = 0; count < 300; ++count) {
    CO_ASSERT_TRUE(co_await with_timeout(2s, cluster.call_leader(kShard, kIncrement)));
    co_await sleep_for(100ms);
  }
  EXPECT_NE(cluster.find_leader(kShard), 0);
  cluster.stalled_node_index.reset();
  EXPECT_TRUE(co_await wait_for_convergence());
}

SIMULATION_TEST_F(ReplicaHostTest, OldDiskNamesTheAwaitedNodeUntilOverridden) {
  co_await start_cluster(3);
  const DiskSnapshot old_disk = cluster.get_host(1).get_disk().take_snapshot();
  EXPECT_EQ(co_await cluster.call_leader(kShard, kIncrement), 2);
  co_await sleep_for(1s);
  cluster.get_host(0).crash();
  cluster.get_host(1).crash();
  cluster.get_host(1).get_disk().restore_snapshot(old_disk);
  cluster.start_node(1);
  co_await sleep_for(30s);
  EXPECT_FALSE(cluster.find_leader(kShard));
  EXPECT_THAT(cluster.get_status(1, kShard)->awaited_members, testing::ElementsAre(cluster.get_member(0)));
  EXPECT_ERROR(cluster.get_replica_host(1)->override_recovery(ShardId{9}), ErrorCode::kNotFound);
  EXPECT_OK(cluster.get_replica_host(1)->override_recovery(kShard));
  EXPECT_EQ(co_await cluster.call_leader(kShard, {}), 2);
}

SIMULATION_TEST_F(ReplicaHostTest, SurvivesWipingEveryNodeInTurn) {
  co_await start_cluster(3, 2);
  co_await cluster.call_leader(kShard, {.amount = 1, .copy_count = 2000});
  for (size_t index = 0; index < 3; ++index) {
    cluster.wipe_node(index);
    cluster.start_node(index);
    CO_ASSERT_TRUE(co_await wait_for_convergence());
  }
  EXPECT_EQ(co_await cluster.call_leader(kShard, {}), 2);
}

SIMULATION_TEST_F(ReplicaHostTest, CommitsTransactionThatExceedsEveryBound) {
  co_await start_cluster(3);
  cluster.get_host(2).kill();
  EXPECT_EQ(co_await with_timeout(60s, cluster.call_leader(kShard, {.amount = 1, .copy_count = 20'000})), 2);
  cluster.start_node(2);
  EXPECT_TRUE(co_await wait_for_convergence());
}

SIMULATION_TEST_F(ReplicaHostTest, IdleGroupDoesNotPinTheLog) {
  co_await start_cluster(1, 2);
  for (int count = 0; count < 1000; ++count) co_await cluster.call_leader(ShardId{2}, kIncrement);
  EXPECT_LE(cluster.get_host(0).get_disk().list_names("/log")->size(), 2);
  cluster.get_host(0).crash();
  cluster.start_node(0);
  EXPECT_EQ(co_await cluster.call_leader(kShard, {}), 1);
  EXPECT_EQ(co_await cluster.call_leader(ShardId{2}, {}), 1000);
}

SIMULATION_TEST_F(ReplicaHostTest, LargeReplicaCatchesUpDuringABurst) {
  co_await start_cluster(3);
  co_await cluster.call_leader(kShard, {.counter_id = 1, .amount = 1, .copy_count = 50'000});
  simulator.get_network().set_latency({5ms, 5ms});
  TaskGroup writers;
  writers.spawn(write_forever());
  cluster.wipe_node(2);
  cluster.start_node(2);
  EXPECT_TRUE(co_await wait_until(
      [this] {
        const std::optional<GroupStatus> status = cluster.get_status(2, kShard);
        return status && status->role == ReplicaRole::kFollower;
      },
      20s));
}

SIMULATION_TEST_F(ReplicaHostTest, DigestsIdentifyTheReplicaThatDiffers) {
  co_await start_cluster(5);
  for (const size_t index : {3, 0}) {
    cluster.corrupt_group(index, kShard);
    co_await sleep_for(3min);
    EXPECT_THAT(std::exchange(cluster.failures, {}),
                testing::ElementsAre(testing::Pair(index, ErrorCode::kCorrupt)));
  }
}

SIMULATION_TEST_F(ReplicaHostTest, SnapshotOfADifferingLeaderIsNeverInstalled) {
  co_await start_cluster(3);
  cluster.corrupt_group(0, kShard);
  cluster.wipe_node(2);
  cluster.start_node(2);
  co_await sleep_for(3min);
  EXPECT_EQ(cluster.get_status(2, kShard)->applied_index, 0);
  EXPECT_THAT(cluster.failures, testing::IsEmpty()) << "one replica against one is no majority";
}

SIMULATION_TEST(FormatGroups, RefusesFormattedGroup) {
  CO_ASSERT_ASSIGN(const auto store, co_await open_memory_store("/store"));
  const std::vector<GroupDefinition> groups{{kShard, {{MetaNodeId{1}, {}}}}};
  EXPECT_OK(co_await format_groups(*store, groups));
  EXPECT_ERROR(co_await format_groups(*store, groups), ErrorCode::kAlreadyExists);
}

}  // namespace
}  // namespace ridge
