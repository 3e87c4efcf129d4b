#include "storage/disk_window.h"

#include "runtime/task_group.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

// A device that executes one transfer at a time, and targets that share it.
struct SharedDisk {
  static constexpr uint64_t kWindowSize = 4 * kMiB;

  Task<> transfer_bytes(DiskWindow& window, uint64_t byte_count, bool is_read) {
    if (has_client_reads) window.record_client_read();
    auto admission = is_read ? window.admit_read(byte_count) : window.admit_transfer(byte_count);
    const DiskWindow::Permit permit = co_await admission;
    queued_bytes += byte_count;
    max_queued_bytes = std::max(max_queued_bytes, queued_bytes);
    const Semaphore::Permit lock = co_await device.acquire();
    co_await sleep_for(time_per_mib * byte_count / kMiB);
    queued_bytes -= byte_count;
  }

  Task<> run_target(bool is_read) {
    DiskWindow window(counters, kWindowSize);
    const uint64_t transfer_size = is_read ? 64 * kKiB : kMiB;
    TaskGroup transfers;
    for (uint64_t offset = 0; offset < 10 * kMiB; offset += transfer_size) {
      transfers.spawn(transfer_bytes(window, transfer_size, is_read));
      if (!is_read) co_await transfers.join();
    }
    co_await transfers.join();
  }

  // Returns the utilization of the device while each of 100 targets transfers 10 MiB.
  Task<double> run_targets(bool is_read) {
    const TimePoint start_time = get_time();
    TaskGroup targets;
    for (int index = 0; index < 100; ++index) targets.spawn(run_target(is_read));
    co_await targets.join();
    co_return to_seconds(1000 * time_per_mib) / to_seconds(get_time() - start_time);
  }

  std::shared_ptr<DiskCounters> counters = std::make_shared<DiskCounters>();
  bool has_client_reads = true;
  Duration time_per_mib = 2ms;
  Semaphore device{1};
  uint64_t queued_bytes = 0;
  uint64_t max_queued_bytes = 0;
};

SIMULATION_TEST_F(SharedDisk, WindowBoundsTheQueueAndKeepsTheDeviceBusy) {
  for (const bool is_read : {false, true}) {
    EXPECT_GT(co_await run_targets(is_read), 0.95);
    EXPECT_LE(max_queued_bytes, 2 * kWindowSize);
  }
}

SIMULATION_TEST_F(SharedDisk, WindowGrowsOnAFastDevice) {
  time_per_mib = 200us;
  EXPECT_GT(co_await run_targets(false), 0.95);
  EXPECT_GE(max_queued_bytes, 20 * kMiB);
  EXPECT_LE(max_queued_bytes, 40 * kMiB);
}

SIMULATION_TEST_F(SharedDisk, WindowEndsAfterTheLastClientRead) {
  DiskWindow(counters, kWindowSize).record_client_read();
  has_client_reads = false;
  co_await sleep_for(DiskCounters::kReaderTimeout);
  co_await run_targets(false);
  EXPECT_EQ(max_queued_bytes, 100 * kMiB);
}

SIMULATION_TEST_F(SharedDisk, OnlyAClientReadOfATargetEnablesTheWindow) {
  StoreFixture target;
  const TestBlob blob{1, 1000};
  CO_ASSERT_OK(co_await target.open_store());
  CO_ASSERT_OK(co_await target.store->put_blob(blob.make_put()));
  CO_ASSERT_ASSIGN(counters, StoreFixture::get_disk().map_disk_counters(target.options.directory));
  co_await sleep_for(DiskCounters::kReaderTimeout);
  for (const IoClass io_class : {IoClass::kScrub, IoClass::kClient}) {
    CO_ASSERT_OK(co_await target.verify_blob(blob, io_class));
    EXPECT_EQ(counters->has_recent_client_read(get_time()), io_class == IoClass::kClient);
  }
}

SIMULATION_TEST_F(SharedDisk, SingleWriterNeverWaits) {
  DiskWindow window(counters, kWindowSize);
  for (int index = 0; index < 10; ++index) {
    co_await transfer_bytes(window, 2 * kWindowSize, false);
    EXPECT_FALSE(window.is_contended());
  }
}

SIMULATION_TEST_F(SharedDisk, PausedAndKilledProcessesDelayOnlyOneTransfer) {
  DiskWindow paused_window(counters, kWindowSize);
  DiskWindow::Permit paused_permit = co_await paused_window.admit_transfer(2 * kWindowSize);
  counters->requested_bytes += 250 * kWindowSize;

  DiskWindow window(counters, kWindowSize);
  const TimePoint start_time = get_time();
  co_await transfer_bytes(window, kMiB, false);
  EXPECT_TRUE(window.is_contended());
  EXPECT_LT(get_time() - start_time, 10 * DiskWindow::kStallInterval);
  for (int index = 0; index < 2; ++index) {
    co_await transfer_bytes(window, kMiB, false);
    EXPECT_FALSE(window.is_contended());
    paused_permit.reset();
  }
}

SIMULATION_TEST_F(SharedDisk, FlushesAreAlignedOnlyWhileALongBacklogProgresses) {
  FlushAligner aligner(counters);
  for (const bool is_backlog_long : {false, true}) {
    for (const bool has_progressed : {true, false}) {
      if (has_progressed) counters->completed_bytes += kMiB;
      counters->requested_bytes = counters->completed_bytes + (is_backlog_long ? 100 : 10) * kMiB;
      counters->last_client_read_time = get_time();
      co_await sleep_for(3ms);
      const TimePoint start_time = get_time();
      co_await aligner.wait_for_flush_time();
      if (is_backlog_long && has_progressed) {
        EXPECT_GT(get_time(), start_time);
        EXPECT_LT(get_time().time_since_epoch() % FlushAligner::kFlushPeriod, 1ms);
      } else {
        EXPECT_EQ(get_time(), start_time);
      }
    }
  }
}

}  // namespace
}  // namespace ridge::storage
