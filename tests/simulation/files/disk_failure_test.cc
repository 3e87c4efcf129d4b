#include "admin/disk_admin.h"
#include "base/checksum.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

constexpr const char* kDirectory = "/data/target-0";

class DiskFailure : public FileCluster {
 protected:
  SimulatedDisk& get_disk() { return cluster->get_host("storage-0").get_disk(); }

  // Returns the newest target of storage-0 in `directory`.
  Task<TargetReport> get_report(std::string directory = kDirectory) {
    const auto status =
        (co_await get_connection().call_shard(kRootShard, GetClusterStatusRequest{true})).value();
    TargetReport result;
    for (const TargetReport& report : status.targets) {
      if (report.directory == directory && get_server_name(status.map, report.id) == "storage-0")
        result = report;
    }
    co_return result;
  }
};

SIMULATION_TEST_F(DiskFailure, ADiskWithoutWritesServesReadsAndRecoversByItself) {
  co_await start_cluster({.meta_count = 1, .storage_count = 1});
  const std::vector<TestFile> files = co_await put_files(5, 10'000, kOneMirror);
  get_disk().set_conditions({.write_error_probability = 1, .sync_error_probability = 1});
  cluster->get_host("storage-0").kill();
  cluster->start_node("storage-0");
  co_await sleep_for(30s);
  co_await expect_contents(files);
  EXPECT_NE((co_await get_report()).status.write_failure, "");

  get_disk().set_conditions({});
  const TestFile new_file = co_await put_file("new", 1000, kOneMirror);
  EXPECT_EQ((co_await get_report()).status.write_failure, "");
  cluster->get_host("storage-0").crash();
  cluster->start_node("storage-0");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await expect_contents(files);
  co_await expect_contents(new_file);
}

SIMULATION_TEST_F(DiskFailure, AHungDiskDelaysNeitherTheStartNorTheRequestsOfTheOthers) {
  co_await start_cluster({.meta_count = 1, .storage_count = 1, .targets_per_server = 2});
  const TargetId hung_id = (co_await get_report()).id;
  const TargetId healthy_id = (co_await get_report("/data/target-1")).id;
  get_disk().set_conditions({.latency = {100h, 100h}}, kDirectory);
  const Bytes data = Bytes::take_string(std::string(kChunkSize, 'x'));
  PutBlobRequest request{.checksum = compute_checksum(data.view()), .data = data};
  // They exceed the server's request memory.
  std::vector<Task<Result<PutBlobReply>>> puts;
  while (puts.size() < 36) {
    request.blob_id = make_blob_id(make_grant_id(ShardId{1}, 1), puts.size());
    puts.push_back(get_connection().call_target(hung_id, request));
  }
  puts.push_back(get_connection().call_target(healthy_id, request));
  EXPECT_OK((co_await when_all(std::move(puts))).back());

  cluster->get_host("storage-0").kill();
  cluster->start_node("storage-0");
  co_await sleep_for(10s);
  EXPECT_TRUE((co_await get_report("/data/target-1")).is_reachable);
}

SIMULATION_TEST_F(DiskFailure, SeveralHungDisksLeaveRequestMemoryToTheOthers) {
  constexpr uint32_t kHungCount = 6;
  co_await start_cluster({.meta_count = 1,
                          .storage_count = 1,
                          .targets_per_server = kHungCount + 1,
                          .thread_count = 1,
                          .target = {.capacity_bytes = kGiB, .is_rotational = true}});
  CO_ASSERT_OK(co_await cluster->wait_until_ready(120s, kHungCount + 1));
  const TargetId healthy_id = (co_await get_report()).id;
  std::vector<TargetId> hung_ids;
  for (uint32_t index = 1; index <= kHungCount; ++index) {
    const std::string directory = fmt::format("/data/target-{}", index);
    hung_ids.push_back((co_await get_report(directory)).id);
    get_disk().set_conditions({.latency = {100h, 100h}}, directory);
  }
  const Bytes data = Bytes::take_string(std::string(kChunkSize, 'x'));
  PutBlobRequest request{.checksum = compute_checksum(data.view()), .data = data};
  // The disks admit more than the server's request memory. A repeated put waits for the first with its id.
  for (const bool is_repeated : {false, true}) {
    std::vector<Task<Result<PutBlobReply>>> puts;
    for (uint64_t index = 0; index < 6; ++index) {
      request.blob_id = make_blob_id(make_grant_id(ShardId{1}, 1), index);
      for (const TargetId hung_id : hung_ids) puts.push_back(get_connection().call_target(hung_id, request));
    }
    puts.push_back(get_connection().call_target(healthy_id, request));
    EXPECT_OK((co_await when_all(std::move(puts))).back()) << "is_repeated is " << is_repeated;
  }
}

SIMULATION_TEST_F(DiskFailure, ADiskTakesLargePutsAgainAfterAStall) {
  co_await start_cluster({.meta_count = 1, .storage_count = 1, .targets_per_server = 3, .thread_count = 1});
  CO_ASSERT_OK(co_await cluster->wait_until_ready(120s, 3));
  const TargetId target_id = (co_await get_report()).id;
  const Bytes data = Bytes::take_string(std::string(kChunkSize, 'x'));
  const PutBlobRequest request{.blob_id = make_blob_id(make_grant_id(ShardId{1}, 1), 0),
                               .checksum = compute_checksum(data.view()),
                               .data = data};
  get_disk().set_conditions({.latency = {28s, 28s}}, kDirectory);
  EXPECT_ERROR(co_await get_connection().call_target(target_id, request), ErrorCode::kBusy);
  get_disk().set_conditions({}, kDirectory);
  co_await sleep_for(8s);
  EXPECT_OK(co_await get_connection().call_target(target_id, request));
}

SIMULATION_TEST_F(DiskFailure, ADiskIsReplacedWhileItsServerRuns) {
  co_await start_cluster({.meta_count = 1, .storage_count = 2});
  const std::vector<TestFile> files = co_await put_files(5, 10'000, kTwoMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  const TargetId old_id = (co_await get_report()).id;
  EXPECT_ERROR(co_await detach_disk(get_connection(), "storage-0", "/other"), ErrorCode::kNotDirectory);
  for (const bool is_new_disk : {false, true}) {
    CO_ASSERT_OK(co_await detach_disk(get_connection(), "storage-0", kDirectory));
    if (is_new_disk) get_disk().wipe(kDirectory);
    co_await sleep_for(1min);
    EXPECT_FALSE((co_await get_report()).is_reachable);
    CO_ASSERT_OK(co_await attach_disk(get_connection(), "storage-0", kDirectory));
    EXPECT_EQ((co_await get_report()).id != old_id, is_new_disk);
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  }
  cluster->get_host("storage-1").kill();
  co_await expect_contents(files);
}

}  // namespace
}  // namespace ridge
