#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr Policy kWideParity{.geometry = {4, 2}};

class LayeredCopy : public FileCluster {
 protected:
  // Fills one chunk with records, last first, while resync is paused.
  Task<TestFile> write_records(uint64_t record_size) {
    co_await set_paused(true);
    TestFile file = co_await put_file("file", 0, kWideParity);
    for (uint64_t index = divide_rounding_up(kChunkSize, record_size); index-- > 0;)
      co_await write_range(file, index * record_size,
                           std::min(record_size, kChunkSize - index * record_size));
    EXPECT_EQ(co_await get_states(file), "in-sync stale");
    co_return file;
  }

  // Returns the bytes that resync has written since the cluster started.
  Task<uint64_t> finish_resync() {
    co_await set_paused(false);
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    co_return (co_await get_status()).statistics.written_bytes;
  }
};

SIMULATION_TEST_F(LayeredCopy, GetsParityWithoutAFoldAndIsRepaired) {
  co_await start_cluster({.storage_count = 8});
  const TestFile file = co_await write_records(1'000'004);
  EXPECT_EQ(co_await finish_resync(), kChunkSize / 2);
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
  for (const uint32_t mirror_id : {1, 2}) co_await destroy_server(co_await get_server(file, mirror_id));
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 2);
  co_await expect_clean_check();
  cluster->wipe_node("storage-6");
  cluster->wipe_node("storage-7");
  co_await expect_contents(file);
}

SIMULATION_TEST_F(LayeredCopy, IsNotFoldedAfterAPatchOrAHole) {
  co_await start_cluster({.storage_count = 8});
  for (const bool is_patch : {true, false}) {
    TestFile file = co_await write_records(kMiB);
    const uint64_t written_bytes = co_await finish_resync();
    co_await set_paused(true);
    co_await (is_patch ? write_range(file, kMiB - 50, 100) : punch_hole(file, {100, 200}));
    EXPECT_EQ(co_await get_states(file), "in-sync stale");
    EXPECT_EQ(co_await finish_resync() - written_bytes, is_patch ? 200 : 0);
    co_await expect_contents(file);
    co_await expect_clean_check();
  }
}

SIMULATION_TEST_F(LayeredCopy, IsFoldedWithParityWhenADataMirrorIsAdded) {
  co_await start_cluster({.storage_count = 8});
  const TestFile file = co_await write_records(kMiB);
  co_await finish_resync();
  CO_ASSERT_OK(co_await add_mirror(file));
  co_await finish_resync();
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 3);
  co_await expect_contents(file);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(LayeredCopy, WeaklyPlacedLayersAreMoved) {
  co_await start_cluster({.storage_count = 6});
  const std::vector<std::string> stopped_names{"storage-0", "storage-1", "storage-2"};
  for (const std::string& name : stopped_names) cluster->get_host(name).kill();
  co_await sleep_for(10s);
  const TestFile file = co_await write_records(kMiB);
  for (const std::string& name : stopped_names) cluster->start_node(name);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await finish_resync();
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 2);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(LayeredCopy, SmallRecordsAreFolded) {
  co_await start_cluster({.storage_count = 8});
  co_await write_records(kChunkSize / 33);
  EXPECT_EQ(co_await finish_resync(), kChunkSize * 3 / 2);
}

SIMULATION_TEST_F(LayeredCopy, SmallOverwritesCostAFewTimesTheirBytes) {
  write_shape.resync_buffer_bytes = 0;  // The shard counts only the bytes that are stored after a commit.
  co_await start_cluster({.storage_count = 8});
  constexpr uint64_t kFileSize = 2 * kMiB;
  constexpr uint64_t kWriteSize = 4 * kKiB;
  constexpr uint64_t kWriteCount = 450;
  for (const Policy& policy : {kTwoMirrors, kWideParity}) {
    TestFile file = co_await put_protected_file("file", kFileSize, policy);
    const uint64_t initial_bytes = co_await finish_resync();
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      co_await write_range(file, get_runtime().get_random()() % (kFileSize - kWriteSize), kWriteSize);
      CO_ASSERT_OK(co_await admin->resync_mirrors(file.id, {}));
    }
    EXPECT_LE(co_await finish_resync() - initial_bytes, 16 * kWriteCount * kWriteSize);
    const FileCounts counts = (co_await get_status()).counts;
    EXPECT_LE(counts.stored_bytes, 3 * kFileSize);
    EXPECT_LE(counts.blob_count, 32 * 6);
    co_await expect_clean_check();
    co_await destroy_server(co_await get_server(file, 1));
    co_await expect_contents(file);
    co_await truncate_file(file, 0);
    co_await remove_file(file);
  }
}

SIMULATION_TEST_F(LayeredCopy, AllocationFollowsTheWrittenBlocks) {
  co_await start_cluster();
  TestFile file = co_await put_file("file", 0, kTwoMirrors);
  for (const uint64_t offset : {uint64_t{0}, uint64_t{100}, kMiB - 1, kChunkSize + 5})
    co_await write_range(file, offset, 2);
  EXPECT_EQ(get_allocated_bytes((co_await describe_layout(file)).layout), 4 * kAllocationBlockSize);
  co_await finish_resync();
  EXPECT_EQ(get_allocated_bytes((co_await describe_layout(file)).layout), 4 * kAllocationBlockSize);
  // The retained snapshot keeps the record of the second chunk.
  co_await set_paused(true);
  co_await punch_hole(file, {kMiB, kChunkSize + 7});
  EXPECT_EQ(get_allocated_bytes((co_await describe_layout(file)).layout), 2 * kAllocationBlockSize);
}

SIMULATION_TEST_F(LayeredCopy, MirrorsOfEachLayerUseSeparateDomains) {
  write_shape.resync_buffer_bytes = 0;
  co_await start_cluster({.storage_count = 8});
  TestFile file = co_await put_protected_file("file", 20'000, kTwoMirrorsWithParity);
  for (int index = 0; index < 12; ++index) {
    co_await write_range(file, file.contents.size(), 20'000);
    CO_ASSERT_OK(co_await admin->resync_mirrors(file.id, {}));
  }
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 3);
  co_await destroy_server(co_await get_server(file, 1));
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 3);
}

}  // namespace
}  // namespace ridge
