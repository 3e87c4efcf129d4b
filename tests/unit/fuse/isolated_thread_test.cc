#include "fuse/isolated_thread.h"

#include <atomic>

#include "support/assertions.h"
#include "support/thread_start_failure.h"

namespace ridge {
namespace {

TEST(IsolatedThread, WaitsUntilAThreadCanStart) {
  std::promise<void> failure_started;
  const std::future<void> started = failure_started.get_future();
  std::atomic<bool> has_run = false;
  std::future<Status> status = std::async(std::launch::async, [&] {
    started.wait();
    return run_on_isolated_thread([&] {
      has_run = true;
      return Status();
    });
  });
  {
    const ThreadStartFailure failure;
    failure_started.set_value();
    EXPECT_EQ(status.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
    EXPECT_FALSE(has_run);
  }
  EXPECT_TRUE(status.get().has_value());
  EXPECT_TRUE(has_run);
}

}  // namespace
}  // namespace ridge
