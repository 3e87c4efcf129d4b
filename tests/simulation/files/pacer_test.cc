#include <deque>

#include "meta/files/resync/resync_pacer.h"
#include "support/simulation_test.h"

namespace ridge {
namespace {

class Pacer {
 protected:
  void record_tasks(Duration task_time, Duration writer_idle_time, int task_count = 200) {
    for (int index = 0; index < task_count; ++index) pacer.record_task(task_time, writer_idle_time);
  }

  // Returns how many tasks of `task_bytes` may run at once, up to kMaxTaskCount.
  size_t count_admitted_tasks(uint64_t task_bytes = 0) {
    std::deque<ResyncPacer::Charge> charges;
    while (charges.size() < kMaxTaskCount && !pacer.should_wait()) charges.emplace_back(pacer, task_bytes);
    return charges.size();
  }

  static constexpr size_t kMaxTaskCount = 1000;
  FileOptions options{.resync_share_percent = 25};
  FileCounts counts;
  ResyncPacer pacer{options, counts};
};

SIMULATION_TEST_F(Pacer, WaitsForTheWritersOfOtherShardsAndResumesGradually) {
  EXPECT_EQ(count_admitted_tasks(), kMaxTaskCount);
  record_tasks(100ms, 0ms);
  EXPECT_EQ(count_admitted_tasks(), 1);
  co_await sleep_for(200ms);
  record_tasks(100ms, Duration::max());
  EXPECT_EQ(count_admitted_tasks(), 1);
  co_await sleep_for(210ms);
  record_tasks(100ms, Duration::max(), 3);
  EXPECT_EQ(count_admitted_tasks(), 22);
}

SIMULATION_TEST_F(Pacer, SpendsItsShareOfCommittedBytes) {
  record_tasks(100ms, 0ms);
  pacer.record_commit(40 * kMiB);
  EXPECT_EQ(count_admitted_tasks(kMiB), 10);
  co_return;
}

SIMULATION_TEST_F(Pacer, ResumesOnlyIfTheMeanTaskTimeIsShort) {
  record_tasks(1s, 0ms);
  record_tasks(1ms, 0ms, 20);
  EXPECT_EQ(count_admitted_tasks(), 1);
  record_tasks(1ms, 0ms, 400);
  EXPECT_EQ(count_admitted_tasks(), kMaxTaskCount);
  co_return;
}

SIMULATION_TEST_F(Pacer, ResumesIfNoTaskEnds) {
  record_tasks(100ms, 0ms);
  co_await sleep_for(600ms);
  EXPECT_EQ(count_admitted_tasks(), 4);
  co_await sleep_for(1h);
  EXPECT_EQ(count_admitted_tasks(), kMaxTaskCount);
}

SIMULATION_TEST_F(Pacer, DoesNotDelayRepairOrAnOldQueue) {
  record_tasks(100ms, 0ms);
  counts.repairing_file_count = 1;
  EXPECT_EQ(count_admitted_tasks(), kMaxTaskCount);
  counts.repairing_file_count = 0;
  EXPECT_EQ(count_admitted_tasks(), 1);
  pacer.record_queue_age(options.max_paced_age);
  EXPECT_EQ(count_admitted_tasks(), kMaxTaskCount);
  co_return;
}

}  // namespace
}  // namespace ridge
