// Clients update counters while nodes fail. RIDGE_SEED selects the first seed, and RIDGE_SEED_COUNT how many
// run.

#include "replica/round_pacer.h"
#include "support/seeds.h"
#include "unit/replica/counter_cluster.h"

namespace ridge {
namespace {

constexpr uint32_t kGroupCount = 3;
constexpr uint8_t kCounterCount = 2;

class FaultRun {
 public:
  Task<> run(uint64_t& reply_count, Duration round_interval) {
    cluster_.options.get_round_interval = [round_interval] { return round_interval; };
    voter_count_ = draw_index(2) == 0 ? 3 : 5;
    node_count_ = voter_count_ + draw_index(3);
    cluster_.stall_probability = draw_index(2) == 0 ? 0 : 0.3;
    co_await cluster_.start(node_count_, voter_count_, kGroupCount);
    // Few clients would never start the pacing.
    const int client_count = round_interval > 0s ? 4 * RoundPacer::kMinTransactionCount : 6;
    for (int index = 0; index < client_count; ++index) clients_.spawn(run_client());
    co_await expect_convergence();
    for (int phase = 0; phase < 4 && !testing::Test::HasFailure(); ++phase) {
      co_await run_phase();
      co_await expect_convergence();
    }
    reply_count += reply_count_;
  }

 private:
  // A history of one counter is linearizable if no two increments return the same value, and no request
  // returns less than one that had finished before it began.
  struct History {
    uint64_t max_value = 0;
    std::set<uint64_t> increment_values;
  };

  static uint64_t draw_index(uint64_t count) { return get_simulator().get_scheduler().draw_index(count); }

  Task<> run_client() {
    const ShardId shard_id{static_cast<uint32_t>(1 + draw_index(kGroupCount))};
    size_t index = 0;
    while (true) {
      co_await sleep_for(get_random_duration(0ms, draw_index(4) == 0 ? 100ms : 1ms));
      while (are_clients_paused_) co_await sleep_for(100ms);
      const CounterRequest request{
          static_cast<uint8_t>(draw_index(kCounterCount)), draw_index(2),
          static_cast<uint32_t>(draw_index(10) == 0 ? draw_index(200) : draw_index(3))};
      History& history = histories_[{shard_id, request.counter_id}];
      const uint64_t min_value = history.max_value + request.amount;
      const Result<uint64_t> value = co_await cluster_.call_node(index, shard_id, request);
      if (!value) {
        index = draw_index(node_count_);
        continue;
      }
      EXPECT_GE(*value, min_value) << "a stale value in group " << to_integer(shard_id);
      EXPECT_TRUE(request.amount == 0 || history.increment_values.insert(*value).second) << "a lost update";
      history.max_value = std::max(history.max_value, *value);
      ++reply_count_;
    }
  }

  // In one phase at most one disk is lost or old.
  Task<> run_phase() {
    const size_t crashed_node_index = draw_index(node_count_);
    const DiskSnapshot old_disk = cluster_.get_host(crashed_node_index).get_disk().take_snapshot();
    const uint64_t kind = draw_index(4);
    if (kind == 0) cluster_.wipe_node(crashed_node_index);
    for (int fault_count = 0; fault_count < 12; ++fault_count) {
      co_await sleep_for(get_random_duration(0ms, draw_index(2) == 0 ? 2s : 200ms));
      if (kind == 1 && draw_index(3) == 0) {
        change_members();
      } else if (kind == 2 && draw_index(3) == 0) {
        cluster_.get_host(crashed_node_index).crash();
        cluster_.get_host(crashed_node_index).get_disk().restore_snapshot(old_disk);
        cluster_.start_node(crashed_node_index);
      } else {
        // While a member is lost, a group of three cannot readmit a second one.
        inject_fault(kind != 0 || voter_count_ == 5);
      }
    }
  }

  void inject_fault(bool can_restart) {
    const ShardId shard_id{static_cast<uint32_t>(1 + draw_index(kGroupCount))};
    const size_t index =
        draw_index(2) == 0 ? draw_index(node_count_) : cluster_.find_leader(shard_id).value_or(0);
    SimulatedHost& host = cluster_.get_host(index);
    SimulatedNetwork& network = get_simulator().get_network();
    switch (draw_index(12)) {
      case 0:
        return host.pause();
      case 1:
        // Clients still reach it.
        for (size_t other = 0; other < node_count_; ++other) {
          network.block(host.get_name(), cluster_.get_host(other).get_name());
          network.block(cluster_.get_host(other).get_name(), host.get_name());
        }
        return;
      case 2:
        return network.block(host.get_name(), cluster_.get_host(draw_index(node_count_)).get_name());
      case 3:
        return network.reset_connections(host.get_name());
      case 4:
        if (draw_index(2) == 0) cluster_.stalled_node_index = index;
        return host.get_disk().set_conditions({.latency = {1ms, 400ms}});
      case 5:
      case 6:
        if (can_restart) draw_index(2) == 0 ? host.crash() : host.kill();
        if (draw_index(2) == 0) cluster_.start_node(index);
        return;
      case 7:
        for (size_t other = 0; other < node_count_ && can_restart; ++other) cluster_.get_host(other).crash();
        return heal_faults();
      default:
        return heal_faults();
    }
  }

  void change_members() {
    std::vector<size_t> indexes(node_count_);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, get_runtime().get_random());
    indexes.resize(voter_count_);
    cluster_.set_members(ShardId{static_cast<uint32_t>(1 + draw_index(kGroupCount))}, std::move(indexes));
  }

  void heal_faults() {
    get_simulator().get_network().heal();
    cluster_.stalled_node_index.reset();
    for (size_t index = 0; index < node_count_; ++index) {
      cluster_.get_host(index).resume();
      cluster_.get_host(index).get_disk().set_conditions({});
      cluster_.start_node(index);
    }
  }

  Task<> expect_convergence() {
    heal_faults();
    co_await sleep_for(1s);
    are_clients_paused_ = true;
    CO_ASSERT_TRUE(co_await wait_until([this] { return cluster_.is_converged(); })) << describe_groups();
    for (const auto& [key, history] : histories_) {
      const uint64_t min_value = history.max_value;
      EXPECT_GE(co_await cluster_.call_leader(key.first, {key.second}), min_value);
    }
    are_clients_paused_ = false;
  }

  std::string describe_groups() const {
    std::string text;
    for (size_t index = 0; index < node_count_; ++index) {
      if (cluster_.get_replica_host(index) == nullptr) continue;
      for (const GroupStatus& status : cluster_.get_replica_host(index)->get_status()) {
        text += fmt::format("\nnode {} group {}: role {}, term {}, indexes {} {} {}, awaits {}, voters",
                            cluster_.get_member(index).id, status.shard_id, status.role, status.term,
                            status.applied_index, status.commit_index, status.last_index,
                            status.awaited_members.size());
        for (const GroupMember& voter : status.voters) text += fmt::format(" {}", voter.id);
      }
    }
    return text;
  }

  CounterCluster cluster_;
  size_t voter_count_ = 0;
  size_t node_count_ = 0;
  std::map<std::pair<ShardId, uint8_t>, History> histories_;
  uint64_t reply_count_ = 0;
  bool are_clients_paused_ = false;
  TaskGroup clients_;
};

Task<> run_faults(uint64_t& reply_count, Duration round_interval = {}) {
  co_await FaultRun().run(reply_count, round_interval);
}

TEST(ReplicaRandomFaults, IsLinearizableAndConverges) {
  uint64_t reply_count = 0;
  const std::vector<uint64_t> seeds = list_test_seeds(10);
  for (const uint64_t seed : seeds) {
    run_simulation([&](Simulator& /*simulator*/) { return run_faults(reply_count); }, seed);
    ASSERT_FALSE(HasFailure()) << "RIDGE_SEED=" << seed;
  }
  EXPECT_GT(reply_count / seeds.size(), 500) << "the faults leave too little progress to check";
}

TEST(ReplicaRandomFaults, IsLinearizableWithPacedRounds) {
  uint64_t reply_count = 0;
  for (const uint64_t seed : list_test_seeds(3)) {
    run_simulation([&](Simulator& /*simulator*/) { return run_faults(reply_count, 4ms); }, seed);
    ASSERT_FALSE(HasFailure()) << "RIDGE_SEED=" << seed;
  }
  EXPECT_GT(reply_count, 500);
}

TEST(ReplicaRandomFaults, SeedDeterminesTheRun) {
  uint64_t reply_count = 0;
  const auto body = [&](Simulator& /*simulator*/) { return run_faults(reply_count); };
  EXPECT_EQ(run_simulation(body), run_simulation(body));
}

}  // namespace
}  // namespace ridge
