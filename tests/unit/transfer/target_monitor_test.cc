#include "transfer/target_monitor.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

TEST(TargetMonitor, HedgesAtMostATenthOfTheBytesWhenEveryReadIsSlow) {
  TargetMonitor monitor;
  int hedge_count = 0;
  for (int index = 0; index < 1000; ++index) {
    hedge_count += monitor.take_hedge_budget(kMiB);
    monitor.record_read(kMiB, 3s);
  }
  EXPECT_NEAR(hedge_count, 100, 3);
  EXPECT_GT(monitor.get_hedge_delay(kMiB), 3s);
}

SIMULATION_TEST(TargetMonitor, AvoidsASlowDiskLongerAfterEachRelapse) {
  TargetMonitor monitor;
  for (const Duration period : {5s, 10s, 20s, 40s, 40s}) {
    monitor.record_slowness(TargetId{1});
    co_await sleep_for(period - 1s);
    EXPECT_TRUE(monitor.is_suspect(TargetId{1}));
    co_await sleep_for(2s);
    EXPECT_FALSE(monitor.is_suspect(TargetId{1}));
  }
}

}  // namespace
}  // namespace ridge
