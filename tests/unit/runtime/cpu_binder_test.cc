#include "runtime/real/cpu_binder.h"

#include <sched.h>

#include <thread>

#include "support/simulation_test.h"

namespace ridge {
namespace {

cpu_set_t get_thread_cpus() {
  cpu_set_t cpus{};
  EXPECT_EQ(::sched_getaffinity(0, sizeof(cpus), &cpus), 0);
  return cpus;
}

int count_thread_cpus() {
  const cpu_set_t cpus = get_thread_cpus();
  return CPU_COUNT(&cpus);
}

int count_cpus_of_new_thread() {
  int cpu_count = 0;
  std::thread([&cpu_count] { cpu_count = count_thread_cpus(); }).join();
  return cpu_count;
}

// The durations are virtual time.
SIMULATION_TEST(CpuBinding, BindsOnlyTheCallingThreadUntilItsTimeout) {
  const int cpu_count = count_thread_cpus();
  CpuBinder binder;
  binder.bind_thread();
  EXPECT_EQ(count_thread_cpus(), 1);
  // ThreadSanitizer creates threads without the process's default attributes.
  if (!__has_feature(thread_sanitizer)) EXPECT_EQ(count_cpus_of_new_thread(), cpu_count);
  co_await sleep_for(CpuBinder::kBoundTime + CpuBinder::kUnboundTime / 2);
  binder.bind_thread();
  EXPECT_EQ(count_thread_cpus(), cpu_count);
  co_await sleep_for(CpuBinder::kUnboundTime);
  binder.bind_thread();
  EXPECT_EQ(count_thread_cpus(), 1);
}

SIMULATION_TEST(CpuBinding, KeepsTheCpuSetThatAnOperatorHasChosenMeanwhile) {
  const cpu_set_t original_cpus = get_thread_cpus();
  if (CPU_COUNT(&original_cpus) < 2) co_return;
  cpu_set_t other_cpus = original_cpus;
  {
    CpuBinder binder;
    binder.bind_thread();
    CPU_CLR(::sched_getcpu(), &other_cpus);
    CO_ASSERT_EQ(::sched_setaffinity(0, sizeof(other_cpus), &other_cpus), 0);
  }
  EXPECT_EQ(count_thread_cpus(), CPU_COUNT(&other_cpus));
  EXPECT_EQ(count_cpus_of_new_thread(), CPU_COUNT(&other_cpus));
  CO_ASSERT_EQ(::sched_setaffinity(0, sizeof(original_cpus), &original_cpus), 0);
}

}  // namespace
}  // namespace ridge
