#include "vfs/step_batcher.h"

#include "runtime/task_group.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

// Threads 1, 2 and 3 are expected.
void prepare_batcher(StepBatcher& batcher) {
  for (int index = 0; index < 100; ++index) batcher.record_round_trip(1ms);
  for (const pid_t thread_id : {1, 2, 3}) batcher.expect_thread(thread_id);
}

SIMULATION_TEST(StepBatching, ReleasesTheBatchWithItsLastThread) {
  StepBatcher batcher;
  prepare_batcher(batcher);
  TaskGroup waiters;
  waiters.spawn(batcher.wait_for_batch(1));
  batcher.remove_thread(2);
  co_await sleep_for(5ms);
  EXPECT_EQ(waiters.size(), 1);
  waiters.spawn(batcher.wait_for_batch(3));
  co_await sleep_for(1us);
  EXPECT_EQ(waiters.size(), 0);
}

SIMULATION_TEST(StepBatching, DoesNotWaitForThreadsThatHavePaused) {
  StepBatcher batcher;
  prepare_batcher(batcher);
  co_await sleep_for(100ms);
  const TimePoint start_time = get_time();
  co_await batcher.wait_for_batch(1);
  EXPECT_EQ(get_time(), start_time);
}

SIMULATION_TEST(StepBatching, BoundsTheWaitWhileNewThreadsAreExpected) {
  StepBatcher batcher;
  prepare_batcher(batcher);
  TaskGroup waiters;
  waiters.spawn(batcher.wait_for_batch(1));
  for (pid_t thread_id = 4; thread_id < 100; ++thread_id) {
    batcher.expect_thread(thread_id);
    co_await sleep_for(1ms);
  }
  EXPECT_EQ(waiters.size(), 0);
}

}  // namespace
}  // namespace ridge
