#include "replica/round_pacer.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr Duration kHostInterval = 30ms;

// The durations are virtual time.
struct RoundPacing {
  // Returns the time from a round with `group_count` groups to the next.
  Task<Duration> run_round(uint32_t group_count) {
    absl::btree_set<ShardId> shard_ids;
    pacer.begin_pass(shard_ids);
    EXPECT_TRUE(pacer.may_start_round());
    for (uint32_t index = 0; index < group_count; ++index) pacer.record_leader(ShardId(index), true);
    pacer.begin_pass(shard_ids);
    pacer.record_leader(ShardId{}, false);
    const Duration interval = pacer.get_wake_time() - get_time();
    co_await sleep_for(interval);
    co_return interval;
  }

  RoundPacer pacer{[] { return kHostInterval; }};
};

SIMULATION_TEST_F(RoundPacing, IntervalGrowsWithActiveGroupsUpToThatOfTheHost) {
  co_await run_round(2);
  EXPECT_EQ(co_await run_round(2), 4 * RoundPacer::kMaxLoneInterval);
  co_await run_round(20);
  EXPECT_EQ(co_await run_round(20), kHostInterval);
}

SIMULATION_TEST_F(RoundPacing, HeartbeatsOfAllGroupsDoNotDelayALoneCaller) {
  for (const uint32_t group_count : {1, 20, 1, 1})
    EXPECT_EQ(co_await run_round(group_count), RoundPacer::kMaxLoneInterval);
}

}  // namespace
}  // namespace ridge
