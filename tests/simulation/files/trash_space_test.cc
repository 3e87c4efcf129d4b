// Writers on a cluster whose free space is in the trash.

#include "cluster/trash_space.h"

#include "runtime/task_group.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr size_t kFileSize = 100'000;
constexpr uint64_t kTargetCapacity = 32 * kMiB;
constexpr size_t kWriterCount = 4;

class TrashSpace : public FileCluster {
 protected:
  // Returns the files of the full cluster.
  Task<std::vector<TestFile>> fill_cluster() {
    co_await start_cluster(
        {.storage_count = 3, .target = {.capacity_bytes = kTargetCapacity}, .has_trash = true});
    std::vector<TestFile> files;
    while ((co_await get_disk_totals()).available_bytes > 10 * kFileSize)
      files.push_back(co_await put_file(fmt::format("old-{}", files.size()), kFileSize, kOneMirror));
    co_await sleep_for(20s);
    co_return files;
  }

  Task<> put_share(size_t writer_index, size_t file_count) {
    for (size_t index = 0; index < file_count; ++index)
      co_await put_file(fmt::format("new-{}-{}", writer_index, index), kFileSize, kOneMirror);
  }

  Task<> put_burst(size_t file_count) {
    TaskGroup writers;
    for (size_t index = 0; index < kWriterCount; ++index)
      writers.spawn(put_share(index, file_count / kWriterCount));
    co_await writers.join();
  }

  Task<> remove_small_files_until(const bool& is_stopping, TimePoint deadline) {
    while (!is_stopping && get_time() < deadline) {
      const TestFile file = co_await put_file("small", 1000, kOneMirror);
      co_await remove_file(file);
      co_await sleep_for(100ms);
    }
  }
};

SIMULATION_TEST_F(TrashSpace, WritersWaitOnlyForTheDeletionsOfTheirPurge) {
  const std::vector<TestFile> files = co_await fill_cluster();
  for (size_t index = 0; index < 90; ++index) co_await remove_file(files[index]);
  const TimePoint start_time = get_time();
  co_await put_burst(72);
  EXPECT_LT(get_time() - start_time, 1s);
}

SIMULATION_TEST_F(TrashSpace, ConcurrentWritersPurgeInProportionToTheirBytes) {
  const std::vector<TestFile> files = co_await fill_cluster();
  for (size_t index = 0; index < 90; ++index) co_await remove_file(files[index]);
  co_await sleep_for(20s);
  TaskGroup writers;
  for (size_t index = 0; index < 24; ++index) {
    writers.spawn(put_share(index, 1));
    co_await sleep_for(10ms);
  }
  co_await writers.join();
  co_await sleep_for(20s);
  // The writers lack the space of 14 files at least. Rounds of 10 and 20 files make room for them.
  EXPECT_GE(co_await measure_trash(get_connection(), {}), 50 * kFileSize);
  EXPECT_LE(co_await measure_trash(get_connection(), {}), 80 * kFileSize);
}

// One attempt sends the file to all three full targets, which takes longer than the retry period.
SIMULATION_TEST_F(TrashSpace, WriterOnASlowLinkGetsTheSpaceOfItsPurge) {
  const std::vector<TestFile> files = co_await fill_cluster();
  for (size_t index = 0; index < 90; ++index) co_await remove_file(files[index]);
  simulator.get_network().set_send_rate("test", 40'000, SimulatedNetwork::Queueing::kFair);
  CO_ASSERT_OK(co_await client->put_file({}, "new", Bytes::take_string(make_random_bytes(2 * kMiB)),
                                         {.policy = kOneMirror}));
}

SIMULATION_TEST_F(TrashSpace, PurgesOfSmallFilesDoNotBlockALargeWriteForever) {
  co_await fill_cluster();
  const TimePoint start_time = get_time();
  bool is_stopping = false;
  TaskGroup remover;
  remover.spawn(remove_small_files_until(is_stopping, start_time + 3min));
  co_await sleep_for(1s);
  EXPECT_ERROR(co_await client->put_file({}, "large", Bytes::take_string(make_random_bytes(2 * kMiB)),
                                         {.policy = kOneMirror}),
               ErrorCode::kNoSpace);
  EXPECT_LT(get_time() - start_time, 2min);
  is_stopping = true;
  co_await remover.join();
}

}  // namespace
}  // namespace ridge
