// Chunks with as many layers or ranges as the shard accepts.

#include "meta/files/chunk_table.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class LargeRecord : public FileCluster {};

SIMULATION_TEST_F(LargeRecord, RepairOfManyLayersOnSlowDisksEnds) {
  co_await start_cluster({.meta_count = 1, .storage_count = 3});
  // No layers are merged during a pause.
  co_await set_paused(true);
  TestFile file = co_await put_file("file", 0, {.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate});
  for (size_t index = 0; index < 500; ++index) co_await write_range(file, index * 5000, 5000);
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.latency = {100ms, 100ms}});
  co_await destroy_server("storage-0");
  EXPECT_EQ(co_await wait_for_repair(20min), WaitOutcome::kProtected);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 1);
}

SIMULATION_TEST_F(LargeRecord, ListingDecodesFewOfThemInOneStep) {
  constexpr size_t kFileCount = 32;
  co_await start_cluster({.meta_count = 1, .shard_count = 1});
  for (const TestFile& file : co_await put_files(kFileCount, 0, kOneMirror)) {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
    for (size_t index = 0; index < kMaxLayerRangeCount; ++index)
      CO_ASSERT_OK(co_await handle.write(index * kKiB, Bytes::copy_from("x")));
    CO_ASSERT_OK(co_await handle.close());
  }
  size_t entry_count = 0;
  for (DirectoryCursor cursor = 0; cursor < kEndCursor;) {
    CO_ASSERT_ASSIGN(const DirectoryPage page, co_await client->get_namespace().read_directory(
                                                   {}, kRootInode, cursor, true, kFileCount));
    EXPECT_LT(page.entries.size(), kFileCount / 2);
    for (const DirectoryEntry& entry : page.entries) entry_count += entry.attributes.has_value();
    cursor = page.next_cursor;
  }
  EXPECT_EQ(entry_count, kFileCount);
}

// Resync copies holes to each stale copy without a bound of its own, and a snapshot then doubles the record.
TEST(RecordBound, CountsTheHolesThatStaleCopiesWillGet) {
  Chunk chunk{.generation = 2};
  for (uint32_t id = 1; id <= kMaxDataMirrorCount; ++id)
    chunk.copies.push_back(
        {MirrorId{id}, 1, {{0, kChunkSize}}, {make_layer_shape(1, {{0, kChunkSize}}, {})}});
  ChunkCopy& primary = chunk.copies.front();
  primary.generation = 2;
  primary.data_ranges.clear();
  for (uint64_t offset = 0; offset < kChunkSize; offset += 64)
    primary.data_ranges.push_back({offset, offset + 1});
  EXPECT_EQ(get_patch_load_percent(chunk, {}), kFullRecordLoadPercent);
}

}  // namespace
}  // namespace ridge
