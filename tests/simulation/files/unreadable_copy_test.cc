// A copy whose disk fails must not count, although no request has met the failure yet.

#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class UnreadableCopy : public FileCluster {
 protected:
  Task<SimulatedDisk*> get_disk(const TestFile& file, uint32_t mirror_id) {
    co_return &cluster->get_host(co_await get_server(file, mirror_id)).get_disk();
  }
};

SIMULATION_TEST_F(UnreadableCopy, DoesNotAllowTheRemovalOfTheReadableOne) {
  co_await start_cluster({.meta_count = 1, .storage_count = 2});
  for (const bool is_split : {false, true}) {
    const TestFile file = co_await put_protected_file(is_split ? "split" : "delete", 100'000, kTwoMirrors);
    SimulatedDisk* disk = co_await get_disk(file, 2);
    disk->set_conditions({.read_error_probability = 1});
    auto removal = is_split ? split_mirror(file, 1, "new") : delete_mirror(file, 1);
    EXPECT_ERROR(co_await removal, ErrorCode::kRefused);
    co_await expect_contents(file);
    disk->set_conditions({});
  }
}

SIMULATION_TEST_F(UnreadableCopy, VerificationMayOutlastTheRequestTimeout) {
  co_await start_cluster({.meta_count = 1, .storage_count = 2});
  const TestFile file = co_await put_protected_file("large", 10 * kChunkSize, kTwoMirrors);
  SimulatedDisk* disk = co_await get_disk(file, 2);
  disk->set_conditions({.bytes_per_second = 512 * kKiB});
  const TimePoint start_time = get_time();
  EXPECT_OK(co_await delete_mirror(file, 1));
  EXPECT_GT(get_time() - start_time, ConnectionOptions().shard_timeout);
  EXPECT_EQ(co_await get_states(file), "in-sync");
}

SIMULATION_TEST_F(UnreadableCopy, BlobsSavedDuringVerificationMustStayAvailable) {
  co_await start_cluster({.meta_count = 1, .storage_count = 2});
  // With delayed sync, a resync worker could store the new blobs of mirror 2, on any server.
  Policy policy = kTwoMirrors;
  policy.sync_mode = SyncMode::kImmediate;
  TestFile file = co_await put_protected_file("large", 0, policy);
  co_await write_range(file, 8 * kChunkSize, 7 * kChunkSize);
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  SimulatedDisk* disk = co_await get_disk(file, 2);
  disk->set_conditions({.bytes_per_second = 512 * kKiB});
  std::optional<Result<ChangeMirrorsReply>> reply;
  TaskGroup removal;
  removal.spawn(store_result(delete_mirror(file, 1), reply));
  const std::vector<std::string> new_servers{"storage-2", "storage-3", "storage-4", "storage-5"};
  for (const std::string& name : new_servers) cluster->start_node(name);
  co_await sleep_for(5s);
  // Otherwise the client can store all new blobs of mirror 2 on an old server, which makes the deletion safe.
  for (const char* name : {"storage-0", "storage-1"}) get_simulator().get_network().block("test", name);
  for (uint64_t index = 0; index < 8; ++index) co_await write_range(file, index * kChunkSize, 1000);
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  for (const std::string& name : new_servers) cluster->get_host(name).kill();
  co_await sleep_for(15s);
  CO_ASSERT_TRUE(!reply);
  disk->set_conditions({});
  co_await removal.join();
  EXPECT_ERROR(*reply, ErrorCode::kRefused);
}

SIMULATION_TEST_F(UnreadableCopy, BlobReplacedDuringVerificationDoesNotCount) {
  co_await start_cluster({.meta_count = 1, .storage_count = 2});
  TestFile file = co_await put_protected_file("large", 20 * kChunkSize, kTwoMirrors);
  SimulatedDisk* disk = co_await get_disk(file, 2);
  disk->set_conditions({.bytes_per_second = kMiB});
  std::optional<Result<ChangeMirrorsReply>> reply;
  TaskGroup removal;
  removal.spawn(store_result(delete_mirror(file, 1), reply));
  co_await sleep_for(1s);
  co_await truncate_file(file, 19 * kChunkSize);
  co_await removal.join();
  EXPECT_OK(*reply);
  disk->set_conditions({});
  co_await expect_contents(file);
}

SIMULATION_TEST_F(UnreadableCopy, IdleDeadDiskIsRepaired) {
  co_await start_cluster({.meta_count = 1, .storage_count = 3});
  const TestFile file = co_await put_protected_file("file", 100'000, kTwoMirrors);
  const std::string first_server = co_await get_server(file, 1);
  co_await sleep_for(30s);
  (co_await get_disk(file, 2))
      ->set_conditions(
          {.read_error_probability = 1, .write_error_probability = 1, .sync_error_probability = 1});
  co_await sleep_for(10s);
  EXPECT_EQ(co_await wait_for_repair(30min), WaitOutcome::kProtected);
  co_await destroy_server(first_server);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(UnreadableCopy, BlobsReturnAfterReadErrorsDuringTheOpening) {
  co_await start_cluster({.meta_count = 1, .storage_count = 1});
  const TestFile file = co_await put_file("file", 100'000, kOneMirror);
  SimulatedDisk& disk = cluster->get_host("storage-0").get_disk();
  disk.set_conditions({.read_error_probability = 0.8});
  co_await sleep_for(5min);
  disk.set_conditions({});
  co_await sleep_for(70min);  // The longest interval between two openings is an hour.
  co_await expect_contents(file);
}

SIMULATION_TEST_F(UnreadableCopy, IdleDiskThatFailsOnlyReadsIsRepaired) {
  co_await start_cluster({.meta_count = 1, .storage_count = 3});
  const TestFile file = co_await put_protected_file("file", 100'000, kTwoMirrors);
  const std::string first_server = co_await get_server(file, 1);
  co_await sleep_for(30s);
  (co_await get_disk(file, 2))->set_conditions({.read_error_probability = 1});
  co_await sleep_for(10s);
  EXPECT_EQ(co_await wait_for_repair(30min), WaitOutcome::kProtected);
  co_await destroy_server(first_server);
  co_await expect_contents(file);
}

}  // namespace
}  // namespace ridge
