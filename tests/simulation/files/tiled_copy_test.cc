#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr Policy kWideParity{.geometry = {4, 2}};

class TiledCopy : public FileCluster {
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

SIMULATION_TEST_F(TiledCopy, GetsParityWithoutAFoldAndIsRepaired) {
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

SIMULATION_TEST_F(TiledCopy, IsFoldedAfterAPatchOrAHole) {
  co_await start_cluster({.storage_count = 8});
  for (const bool is_patch : {true, false}) {
    TestFile file = co_await write_records(kMiB);
    const uint64_t written_bytes = co_await finish_resync();
    co_await set_paused(true);
    co_await (is_patch ? write_range(file, kMiB - 50, 100) : punch_hole(file, {100, 200}));
    EXPECT_EQ(co_await get_states(file), "in-sync stale");
    EXPECT_EQ(co_await finish_resync() - written_bytes, kChunkSize * 3 / 2);
    co_await expect_contents(file);
    co_await expect_clean_check();
  }
}

SIMULATION_TEST_F(TiledCopy, IsFoldedWithParityWhenADataMirrorIsAdded) {
  co_await start_cluster({.storage_count = 8});
  const TestFile file = co_await write_records(kMiB);
  co_await finish_resync();
  CO_ASSERT_OK(co_await add_mirror(file));
  co_await finish_resync();
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 3);
  co_await expect_contents(file);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(TiledCopy, WeaklyPlacedLayersAreMoved) {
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

SIMULATION_TEST_F(TiledCopy, SmallRecordsAreFolded) {
  co_await start_cluster({.storage_count = 8});
  co_await write_records(kChunkSize / (kMaxTileCount + 1));
  EXPECT_EQ(co_await finish_resync(), kChunkSize * 3 / 2);
}

}  // namespace
}  // namespace ridge
