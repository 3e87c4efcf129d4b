#include "support/simulation_test.h"

namespace ridge {
namespace {

Bytes make_filled_bytes(size_t size, char value) { return Bytes::take_string(std::string(size, value)); }

Task<> write_synced_and_unsynced_halves(SimulatedDisk& disk) {
  CO_ASSERT_ASSIGN(const auto file, co_await disk.open("/file", {.should_create = true}));
  CO_ASSERT_OK(co_await disk.sync_directory("/"));
  CO_ASSERT_OK(co_await file->allocate(8192));
  CO_ASSERT_OK(co_await file->write(0, make_filled_bytes(4096, 'a')));
  CO_ASSERT_OK(co_await file->sync());
  CO_ASSERT_OK(co_await file->write(4096, make_filled_bytes(4096, 'b')));
  CO_ASSERT_OK(co_await disk.open("/unsynced", {.should_create = true}));
}

SIMULATION_TEST(SimulatedDisk, CrashKeepsSyncedDataAndKeepsDropsOrTearsTheRest) {
  SimulatedHost& host = simulator.get_host("host");
  std::set<int64_t> kept_byte_counts;
  std::set<size_t> file_counts;
  for (int attempt = 0; attempt < 100; ++attempt) {
    host.get_disk().wipe();
    co_await write_synced_and_unsynced_halves(host.get_disk());
    host.crash();
    const DiskSnapshot snapshot = host.get_disk().take_snapshot();
    EXPECT_EQ(snapshot.files.at("/file").read(0, 4096).view(), std::string(4096, 'a'));
    kept_byte_counts.insert(std::ranges::count(snapshot.files.at("/file").read(4096, 4096).view(), 'b'));
    file_counts.insert(snapshot.files.size());
  }
  EXPECT_THAT(kept_byte_counts, testing::IsSupersetOf({0, 4096}));
  EXPECT_GT(kept_byte_counts.size(), 2);
  EXPECT_THAT(file_counts, testing::ElementsAre(1, 2));
}

SIMULATION_TEST(SimulatedDisk, RestoresSnapshotAndCorruptsBytes) {
  SimulatedDisk& disk = simulator.get_host("test").get_disk();
  CO_ASSERT_OK(co_await replace_file("/file", "old"));
  const DiskSnapshot snapshot = disk.take_snapshot();
  CO_ASSERT_OK(co_await replace_file("/file", "new contents"));
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(*co_await read_whole_file("/file"), "old");
  EXPECT_TRUE(disk.corrupt_random_byte());
  EXPECT_NE(*co_await read_whole_file("/file"), "old");
  disk.wipe();
  EXPECT_ERROR(co_await read_whole_file("/file"), ErrorCode::kNotFound);
}

SIMULATION_TEST(SimulatedDisk, EnforcesCapacityLocksAndAlignmentAndInjectsErrors) {
  SimulatedDisk& disk = simulator.get_host("test").get_disk();
  disk.set_conditions({.capacity_bytes = kTiB});
  CO_ASSERT_ASSIGN(
      const auto file,
      co_await disk.open("/file", {.should_create = true, .is_direct = true, .should_lock = true}));
  EXPECT_ERROR(co_await disk.open("/file", {.should_lock = true}), ErrorCode::kWouldBlock);
  EXPECT_ERROR(co_await file->read(1, 4096), ErrorCode::kInvalidArgument);
  EXPECT_OK(co_await file->allocate(kTiB));
  EXPECT_ERROR(co_await file->allocate(kTiB + 1), ErrorCode::kNoSpace);
  disk.set_conditions({.sync_error_probability = 1});
  EXPECT_ERROR(co_await file->sync(), ErrorCode::kIo);
}

}  // namespace
}  // namespace ridge
