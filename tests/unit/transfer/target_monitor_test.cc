#include "transfer/target_monitor.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace ridge
