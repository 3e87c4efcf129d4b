#include "storage/disk_scheduler.h"

#include "base/ids.h"
#include "support/simulation_test.h"

namespace ridge::storage {
namespace {

struct Scheduling {
  // Models a disk that carries out one operation at a time.
  Task<> issue_writes(DiskClass disk_class, uint64_t size) {
    while (true) {
      const DiskScheduler::Permit permit = co_await scheduler.acquire_write(disk_class, size);
      active_bytes += size;
      max_active_bytes = std::max(max_active_bytes, active_bytes);
      const Semaphore::Permit turn = co_await device.acquire();
      co_await sleep_for(Duration(size));
      active_bytes -= size;
      completed_bytes[to_integer(disk_class)] += static_cast<double>(size);
    }
  }

  void start_writers(DiskClass disk_class, int count, uint64_t size) {
    for (int index = 0; index < count; ++index) tasks.spawn(issue_writes(disk_class, size));
  }

  DiskScheduler scheduler;
  Semaphore device{1};
  uint64_t active_bytes = 0;
  uint64_t max_active_bytes = 0;
  std::array<double, 5> completed_bytes{};
  TaskGroup tasks;
};

SIMULATION_TEST_F(Scheduling, SharesBytesByWeightWhateverTheRequestCountAndSize) {
  start_writers(DiskClass::kClientWrite, 1000, 256 * kKiB);
  start_writers(DiskClass::kResync, 8, 8 * kMiB);
  start_writers(DiskClass::kScrub, 50, 1 * kMiB);
  co_await sleep_for(5s);
  const double client_bytes = completed_bytes[to_integer(DiskClass::kClientWrite)];
  EXPECT_NEAR(completed_bytes[to_integer(DiskClass::kResync)] / client_bytes, 4.0 / 8, 0.03);
  EXPECT_NEAR(completed_bytes[to_integer(DiskClass::kScrub)] / client_bytes, 1.0 / 8, 0.01);
  EXPECT_LE(max_active_bytes, kFlashProfile.max_active_cost);
}

Task<> issue_flow_writes(Scheduling& disk, FlowId flow_id, uint64_t size, double& completed_bytes) {
  while (true) {
    const DiskScheduler::Permit permit =
        co_await disk.scheduler.acquire_write(DiskClass::kClientWrite, size, flow_id);
    const Semaphore::Permit turn = co_await disk.device.acquire();
    co_await sleep_for(Duration(size));
    completed_bytes += static_cast<double>(size);
  }
}

SIMULATION_TEST_F(Scheduling, SharesBytesBetweenUsersAndThenTheirClients) {
  for (int index = 0; index < 40; ++index) {
    tasks.spawn(issue_flow_writes(*this, {1, 1}, kMiB, completed_bytes[0]));
    tasks.spawn(issue_flow_writes(*this, {2, 2}, 4 * kMiB, completed_bytes[1]));
    for (int count = 0; count < 20; ++count)
      tasks.spawn(issue_flow_writes(*this, {2, 3}, 256 * kKiB, completed_bytes[2]));
  }
  co_await sleep_for(5s);
  EXPECT_NEAR(completed_bytes[1] / completed_bytes[0], 0.5, 0.03);
  EXPECT_NEAR(completed_bytes[2] / completed_bytes[0], 0.5, 0.03);
}

SIMULATION_TEST_F(Scheduling, IdleClassEarnsNoCredit) {
  start_writers(DiskClass::kClientWrite, 100, 1 * kMiB);
  co_await sleep_for(5s);
  completed_bytes = {};
  start_writers(DiskClass::kResync, 100, 1 * kMiB);
  co_await sleep_for(1s);
  EXPECT_GT(completed_bytes[to_integer(DiskClass::kClientWrite)],
            completed_bytes[to_integer(DiskClass::kResync)]);
}

SIMULATION_TEST_F(Scheduling, SmallClientReadDoesNotWaitForWrites) {
  const DiskScheduler::Permit write = co_await scheduler.acquire_write(DiskClass::kResync, 16 * kMiB);
  EXPECT_TRUE(co_await with_timeout(1s, scheduler.acquire_read(DiskClass::kClientRead, 64 * kKiB)));
  EXPECT_FALSE(co_await with_timeout(1s, scheduler.acquire_read(DiskClass::kScrub, 64 * kKiB)));
  EXPECT_GE(scheduler.get_oldest_permit_age(), 1s);
}

SIMULATION_TEST_F(Scheduling, ResyncWriteLeavesTheLatencyWindowBeforeItsCallerTimesOut) {
  const auto client_write = co_await scheduler.acquire_write(DiskClass::kClientWrite, kKiB);
  const auto slow_write = co_await scheduler.acquire_write(DiskClass::kResync, kMiB);
  EXPECT_FALSE(co_await with_timeout(1s, scheduler.acquire_write(DiskClass::kResync, kMiB)));
  EXPECT_TRUE(co_await with_timeout(10s, scheduler.acquire_write(DiskClass::kResync, kMiB)));
}

SIMULATION_TEST_F(Scheduling, CancellationReturnsEveryPermit) {
  start_writers(DiskClass::kClientWrite, 100, 1 * kMiB);
  co_await sleep_for(10ms);
  tasks.cancel_all();
  EXPECT_EQ(scheduler.get_oldest_permit_age(), 0s);
  EXPECT_TRUE(co_await with_timeout(1s, scheduler.acquire_write(DiskClass::kScrub, 16 * kMiB)));
}

}  // namespace
}  // namespace ridge::storage
