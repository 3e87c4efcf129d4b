#include <absl/cleanup/cleanup.h>

#include "runtime/task_group.h"
#include "unit/runtime/both_runtimes_test.h"

namespace ridge {
namespace {

using testing::ElementsAre;

Task<int> return_after(Duration delay, int value) {
  if (delay > Duration()) co_await sleep_for(delay);
  co_return value;
}

Task<> append_after(Duration delay, int value, std::vector<int>& values) {
  const absl::Cleanup record_destruction = [&] { values.push_back(-value); };
  values.push_back(co_await return_after(delay, value));
}

Task<> hold_permit(Semaphore& semaphore, int count, Event& released, std::vector<int>& admitted_counts) {
  const Semaphore::Permit permit = co_await semaphore.acquire(count);
  admitted_counts.push_back(count);
  co_await released.wait();
}

Task<> count_notification(Condition& condition, int& count) {
  co_await condition.wait();
  ++count;
}

BOTH_RUNTIMES_TEST(Task, StartsOnlyWhenAwaited) {
  std::vector<int> values;
  Task<> task = append_after({}, 1, values);
  std::ignore = append_after({}, 2, values);
  EXPECT_TRUE(values.empty());
  co_await task;
  EXPECT_THAT(values, ElementsAre(1, -1));
}

BOTH_RUNTIMES_TEST(Task, DoesNotGrowTheStackInALoop) {
  int sum = 0;
  for (int index = 0; index < 2'000'000; ++index) sum += co_await return_after({}, 1);
  EXPECT_EQ(sum, 2'000'000);
}

BOTH_RUNTIMES_TEST(TaskGroup, CancellationDestroysLocalsAndNeverResumes) {
  std::vector<int> values;
  {
    TaskGroup group;
    group.spawn(append_after(1ms, 1, values));
    group.spawn(append_after(1ms, 2, values));
  }
  co_await sleep_for(5ms);
  EXPECT_THAT(values, ElementsAre(-2, -1));
}

BOTH_RUNTIMES_TEST(TaskGroup, JoinWaitsForTheGivenCount) {
  std::vector<int> values;
  TaskGroup group;
  group.spawn(append_after(1h, 1, values));
  group.spawn(append_after(1ms, 2, values));
  co_await group.join(1);
  EXPECT_THAT(values, ElementsAre(2, -2));
}

BOTH_RUNTIMES_TEST(TaskGroup, WhenAllKeepsTheOrderOfItsArguments) {
  std::vector<Task<int>> tasks;
  for (const int value : {3, 0, 1}) tasks.push_back(return_after(value * 1ms, value));
  EXPECT_THAT(co_await when_all(std::move(tasks)), ElementsAre(3, 0, 1));
}

BOTH_RUNTIMES_TEST(TaskGroup, WithTimeoutCancelsOnlyALateTask) {
  EXPECT_EQ(co_await with_timeout(1ms, return_after(1h, 1)), std::nullopt);
  EXPECT_EQ(co_await with_timeout(1h, return_after(1ms, 1)), 1);
  EXPECT_EQ(co_await with_timeout(1h, return_after({}, 2)), 2);
}

BOTH_RUNTIMES_TEST(Condition, DoesNotResumeAWaiterThatWasCancelledAfterItsNotification) {
  Condition condition;
  int count = 0;
  TaskGroup kept;
  TaskGroup cancelled;
  kept.spawn(count_notification(condition, count));
  cancelled.spawn(count_notification(condition, count));
  condition.notify_all();
  EXPECT_EQ(count, 0);
  cancelled.cancel_all();
  EXPECT_FALSE(co_await condition.wait_for(1ms));
  EXPECT_EQ(count, 1);
}

BOTH_RUNTIMES_TEST(Semaphore, AdmitsInOrderAndSkipsCancelledWaiters) {
  Semaphore semaphore(10);
  Event released;
  std::vector<int> admitted_counts;
  TaskGroup holders;
  TaskGroup blocker;
  holders.spawn(hold_permit(semaphore, 6, released, admitted_counts));
  blocker.spawn(hold_permit(semaphore, 5, released, admitted_counts));
  holders.spawn(hold_permit(semaphore, 1, released, admitted_counts));
  holders.spawn(hold_permit(semaphore, 99, released, admitted_counts));
  co_await sleep_for(1ms);
  EXPECT_THAT(admitted_counts, ElementsAre(6));
  blocker.cancel_all();
  co_await sleep_for(1ms);
  EXPECT_THAT(admitted_counts, ElementsAre(6, 1));
  released.set();
  co_await holders.join();
  EXPECT_THAT(admitted_counts, ElementsAre(6, 1, 99));
  EXPECT_EQ(semaphore.get_used_count(), 0U);
}

}  // namespace
}  // namespace ridge
