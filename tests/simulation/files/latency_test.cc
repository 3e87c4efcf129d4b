// Delays that a caller suffers from other work, in simulated time.

#include "cluster/operator_command.h"
#include "cluster/rate_limiter.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

// Returns how many consecutive operations of `owner` may start within `duration`.
Task<double> count_operations(RateLimiter& limiter, const LoadOwner& owner, Duration duration) {
  double count = 0;
  for (const TimePoint end_time = get_time() + duration; get_time() < end_time; ++count) {
    if (std::optional<Task<>> payment = limiter.make_payment_wait(owner, /*includes_bytes=*/false))
      co_await *payment;
    limiter.charge_usage(owner, 1, 0);
  }
  co_return count;
}

class Latency : public FileCluster {
 protected:
  // The host runs for a fifth of the time.
  Task<> throttle_host(std::string name) {
    for (;; co_await sleep_for(10ms)) {
      cluster->get_host(name).pause();
      co_await sleep_for(40ms);
      cluster->get_host(name).resume();
    }
  }
};

// A step takes no simulated time, so its records stand for the CPU time that a read of one record waits.
SIMULATION_TEST_F(Latency, CheckOfARestartedTargetHasShortSteps) {
  constexpr uint64_t kFileCount = 1000;
  constexpr uint64_t kMaxStepRecordCount = 32;
  co_await start_cluster({.meta_count = 1, .storage_count = 1, .shard_count = 1});
  co_await put_files(kFileCount, 100, kOneMirror);
  const uint64_t initial_count = (co_await get_counters()).statistics.scanned_record_count;
  cluster->get_host("storage-0").kill();
  cluster->start_node("storage-0");
  // Beside a reader the scan pauses after each step, and that pause then takes longer than a poll.
  get_simulator().get_network().set_latency({1us, 1us});
  uint64_t max_step_count = 0;
  for (uint64_t count = initial_count; count < initial_count + kFileCount;) {
    CO_ASSERT_OK(co_await client->get_namespace().get_inode({}, kRootInode));
    const uint64_t new_count = (co_await get_counters()).statistics.scanned_record_count;
    max_step_count = std::max(max_step_count, new_count - std::exchange(count, new_count));
  }
  EXPECT_LE(max_step_count, kMaxStepRecordCount) << "a read waits for a long step";
}

SIMULATION_TEST_F(Latency, CappedJobPaysItsDebtAtHalfOfItsRate) {
  constexpr uint64_t kRate = 100;
  const LoadOwner owner{.job_id = "4711"};
  co_await start_cluster({.meta_count = 1, .storage_count = 1, .shard_count = 1});
  CO_ASSERT_OK(co_await send_operator_command(get_connection(),
                                              SetRateLimitRequest{{.job_id = owner.job_id}, kRate, 0}));
  CO_ASSERT_OK(co_await get_connection().refresh_map());
  // A mount makes these calls for the requests that pass during a stalled invalidation.
  RateLimiter& limiter = get_connection().get_rate_limiter();
  for (int index = 0; index < 600; ++index) {
    limiter.defer_debt(owner);
    limiter.charge_usage(owner, kRate, 0);
  }
  // The debt of 600 s takes 1,200 s.
  EXPECT_NEAR(co_await count_operations(limiter, owner, 10s), 3 * kRate, kRate) << "the debt stalls the job";
  EXPECT_NEAR(co_await count_operations(limiter, owner, 1190s), 597 * kRate, 6 * kRate);
  EXPECT_NEAR(co_await count_operations(limiter, owner, 100s), 100 * kRate, 6 * kRate);
}

SIMULATION_TEST_F(Latency, DISABLED_NodeWithoutCpuTimeStopsLeading) {
  co_await start_cluster({.storage_count = 1, .shard_count = 1});
  CO_ASSERT_ASSIGN(const std::string slow_name, co_await cluster->find_leader_name(ShardId{1}));
  TaskGroup throttle;
  throttle.spawn(throttle_host(slow_name));
  for (const TimePoint end_time = get_time() + 3min; get_time() < end_time; co_await sleep_for(100ms))
    CO_ASSERT_OK(co_await client->get_namespace().get_inode({}, kRootInode));
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(ShardId{1}));
  EXPECT_NE(leader_name, slow_name) << "the slow node still leads";
}

}  // namespace
}  // namespace ridge
