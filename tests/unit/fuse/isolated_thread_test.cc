#include "fuse/isolated_thread.h"

#include <atomic>
#include <utility>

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

// Its deadline has passed from the second query on.
class ExpiringWatchdog : public PageWatchdog {
 public:
  Result<size_t> add_file(InodeId /*inode_id*/) override { return 0; }
  void remove_file(size_t /*index*/) override {}
  void record_pages(size_t /*index*/, uint64_t /*end_offset*/) override {}
  void set_deadline(TimePoint /*deadline*/) override {}
  TimePoint get_deadline() const override { return std::exchange(deadline_, TimePoint()); }
  void restart_ended_process() override {}

 private:
  mutable TimePoint deadline_ = TimePoint::max();
};

void wait_for_thread_until_lease_expires() {
  ::alarm(120);  // Ends a wait that ignores the lease.
  const ExpiringWatchdog watchdog;
  set_thread_shortage_watchdog(&watchdog);
  const ThreadStartFailure failure;
  std::ignore = run_on_isolated_thread([] { return Status(); });
}

TEST(IsolatedThreadDeathTest, ExitsIfALeaseExpiresDuringTheWaitForAThread) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(wait_for_thread_until_lease_expires(), testing::ExitedWithCode(EXIT_FAILURE), "");
}

}  // namespace
}  // namespace ridge
