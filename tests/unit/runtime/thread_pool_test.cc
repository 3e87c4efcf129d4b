#include "runtime/real/thread_pool.h"

#include <unistd.h>

#include <filesystem>

#include "runtime/real/real_runtime.h"
#include "support/assertions.h"
#include "support/thread_start_failure.h"

namespace ridge {
namespace {

Task<> check_idle_timeout() {
  ThreadPool pool(4, {.idle_timeout = 1ms});
  for (int round = 0; round < 20; ++round) {
    std::vector<Task<pid_t>> jobs;
    while (jobs.size() < 8) jobs.push_back(pool.run(::gettid));
    for (const pid_t thread_id : co_await when_all(std::move(jobs))) {
      CO_ASSERT_NE(thread_id, ::gettid());
      while (std::filesystem::exists(fmt::format("/proc/self/task/{}", thread_id))) co_await sleep_for(1ms);
    }
  }
}

TEST(ThreadPool, EndsIdleThreadsAndStartsNewOnes) { RealRuntime().run(check_idle_timeout()); }

Task<> check_start_failure() {
  ThreadPool default_pool(1);
  ThreadPool waiting_pool(1, {.may_run_on_caller = false});
  std::optional<pid_t> thread_id;
  TaskGroup tasks;
  {
    const ThreadStartFailure failure;
    EXPECT_EQ(co_await default_pool.run(::gettid), ::gettid());
    tasks.spawn(store_result(waiting_pool.run(::gettid), thread_id));
    co_await sleep_for(50ms);
    EXPECT_EQ(thread_id, std::nullopt);
  }
  co_await tasks.join();
  EXPECT_NE(thread_id, ::gettid());
}

TEST(ThreadPool, RunsAJobOnTheCallerOrLaterIfNoThreadCanStart) { RealRuntime().run(check_start_failure()); }

}  // namespace
}  // namespace ridge
