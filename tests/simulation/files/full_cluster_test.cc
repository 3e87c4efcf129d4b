// An accepted write can be protected, and a write fails only if live data fills the cluster.

#include <absl/container/flat_hash_set.h>

#include "cluster/rebalancing.h"
#include "layout/pools.h"
#include "simulation/files/file_cluster.h"
#include "storage/segment_format.h"

namespace ridge {
namespace {

constexpr size_t kFileSize = 100'000;
constexpr uint64_t kCapacity = 8 * kMiB;
constexpr Policy kWidePolicy{.data_mirror_count = 1, .geometry = {4, 2}};

class FullCluster : public FileCluster {
 protected:
  Task<> start_small_cluster(uint32_t storage_count = 4) {
    return start_cluster({.meta_count = 1,
                          .storage_count = storage_count,
                          .shard_count = 2,
                          .target = {.capacity_bytes = kCapacity}});
  }

  // Appends to `files` until kNoSpace, and returns the number of new files.
  Task<size_t> fill_cluster(Policy policy, Duration interval = 0s) {
    for (size_t count = 0;; ++count, co_await sleep_for(interval)) {
      TestFile file{.name = fmt::format("file{}", next_number++), .contents = make_random_bytes(kFileSize)};
      const PutOptions options{.policy = policy};
      const Result<Attributes> result =
          co_await client->put_file({}, file.name, Bytes::copy_from(file.contents), options);
      if (!result) {
        EXPECT_ERROR(result, ErrorCode::kNoSpace);
        co_return count;
      }
      file.id = result->inode_id;
      files.push_back(std::move(file));
    }
  }

  Task<> restart_nodes(std::vector<std::string> names) {
    for (const std::string& name : names) cluster->get_host(name).crash();
    for (const std::string& name : names) cluster->start_node(name);
    EXPECT_OK(co_await cluster->wait_until_ready());
  }

  Task<> expect_protection() {
    co_await set_paused(false);
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    EXPECT_EQ((co_await get_status()).counts.deferred_bytes, 0);
    co_await expect_contents(files);
  }

  Task<> test_new_servers(Policy policy, uint32_t old_count, uint32_t new_count) {
    co_await start_small_cluster(old_count);
    co_await fill_cluster(policy);
    // The old servers get a little space, and the new ones have much.
    for (int count = 0; count < 20; ++count, files.pop_back()) co_await remove_file(files.back());
    for (uint32_t index = old_count; index < old_count + new_count; ++index)
      cluster->start_node(fmt::format("storage-{}", index));
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
    co_await set_paused(true);
    EXPECT_GT(co_await fill_cluster(policy, 100ms), 0);
    co_await expect_protection();
  }

  Task<> test_pause(Policy policy, uint32_t storage_count) {
    co_await start_small_cluster(storage_count);
    co_await set_paused(true);
    std::vector<Task<size_t>> writers;
    std::generate_n(std::back_inserter(writers), 4, [&] { return fill_cluster(policy); });
    co_await when_all(std::move(writers));
    EXPECT_GT(files.size() * kFileSize, storage_count * kCapacity / 5);
    EXPECT_EQ((co_await get_status()).counts.stale_file_count, files.size());
    // These would take the space of the discarded blobs if it were not reserved.
    co_await fill_cluster(kOneMirror);
    co_await expect_protection();
  }

  Task<> test_strided_file(uint64_t stride) {
    write_shape.resync_buffer_bytes = 0;
    co_await start_small_cluster();
    TestFile file = co_await put_file("strided", 0, kTwoMirrors);
    CO_ASSERT_ASSIGN(OpenFile open_file, co_await client->open_file({}, file.name, O_RDWR));
    for (uint64_t offset = 0; offset < 4 * kChunkSize; offset += stride) {
      file.contents.resize(offset);
      file.contents += "12345678";
      CO_ASSERT_OK(co_await open_file.write(offset, Bytes::copy_from("12345678")));
    }
    CO_ASSERT_OK(co_await open_file.close());
    files.push_back(std::move(file));
    co_await expect_protection();
    EXPECT_LT((co_await get_status()).counts.stored_bytes, 2 * kMiB);
  }

  // Adds a pool with data and a new, slow server, whose rebalancing takes many minutes.
  Task<> add_rebalancing_pool() {
    const auto add_server = [this](const char* name) {
      StorageServerOptions& options = cluster->get_storage_options(name);
      options.pool_name = "growing";
      options.targets.front().capacity_bytes = kGiB;
      cluster->start_node(name);
      return cluster->wait_until_ready();
    };
    CO_ASSERT_OK(co_await add_server("storage-8"));
    co_await put_files(400, 3 * kFileSize, {.pool_ids = {derive_pool_id("growing")}}, "growing");
    CO_ASSERT_OK(co_await add_server("storage-9"));
    cluster->get_host("storage-9").get_disk().set_conditions({.bytes_per_second = kMiB / 10});
    co_await sleep_for(30s);
  }

  Task<> remove_files_periodically(Duration interval) {
    for (; !files.empty(); files.pop_back()) {
      co_await sleep_for(interval);
      co_await remove_file(files.back());
    }
  }

  std::vector<TestFile> files;
  size_t next_number = 0;
};

SIMULATION_TEST_F(FullCluster, ReservationsSurviveRestartsAndTime) {
  co_await start_small_cluster();
  co_await set_paused(true);
  co_await fill_cluster(kTwoMirrors, 1s);
  // That is more than the resync reserves.
  EXPECT_GT((co_await get_status()).counts.deferred_bytes, kCapacity / 2);
  co_await restart_nodes(cluster->get_storage_names());
  co_await fill_cluster(kOneMirror);
  co_await restart_nodes(cluster->get_meta_names());
  co_await fill_cluster(kOneMirror);
  co_await sleep_for(65min);
  co_await fill_cluster(kOneMirror);
  co_await expect_protection();
}

SIMULATION_TEST_F(FullCluster, MirrorsStayStaleDuringAPause) { return test_pause(kTwoMirrors, 2); }

SIMULATION_TEST_F(FullCluster, ParityStaysStaleDuringAPause) { return test_pause(kWidePolicy, 7); }

SIMULATION_TEST_F(FullCluster, NewMirrorsReserveTheirSpace) {
  co_await start_small_cluster();
  co_await set_paused(true);
  files = co_await put_files(70, kFileSize, kOneMirror, "extended");
  for (const TestFile& file : files) CO_ASSERT_OK(co_await add_mirror(file));
  co_await sleep_for(1s);
  co_await fill_cluster(kOneMirror);
  co_await expect_protection();
}

SIMULATION_TEST_F(FullCluster, ParityNeedsSpaceInEnoughDomains) {
  return test_new_servers(kWidePolicy, 7, 4);
}

SIMULATION_TEST_F(FullCluster, MirrorsNeedSpaceInEnoughDomains) {
  return test_new_servers(kTwoMirrors, 3, 1);
}

SIMULATION_TEST_F(FullCluster, WritersWaitForTheSpaceOfDeletedFiles) {
  co_await start_small_cluster();
  const size_t file_count = co_await fill_cluster(kTwoMirrors);
  EXPECT_GT(file_count * 2 * kFileSize, 4 * kCapacity * 3 / 4);
  for (int round = 0; round < 3; ++round) {
    // No segment becomes empty.
    std::ranges::shuffle(files, get_runtime().get_random());
    for (; files.size() > file_count / 2; files.pop_back()) co_await remove_file(files.back());
    co_await fill_cluster(kTwoMirrors);
    EXPECT_GT(files.size(), file_count * 95 / 100);
  }
  co_await expect_protection();
}

SIMULATION_TEST_F(FullCluster, OverwritesWaitForTheSpaceOfOldContents) {
  co_await start_small_cluster();
  files = co_await put_files(4 * kCapacity * 7 / 10 / (2 * kFileSize), kFileSize, kTwoMirrors);
  for (int round = 0; round < 2; ++round) {
    for (TestFile& file : files) co_await overwrite_file(file, kFileSize);
    for (TestFile& file : files) co_await write_range(file, 1000, kFileSize / 2);
  }
  co_await expect_protection();
}

SIMULATION_TEST_F(FullCluster, NewFilesGetTheSpaceOfBytesThatPatchesHide) {
  co_await start_small_cluster();
  const size_t file_count = 4 * kCapacity / 4 / (2 * kFileSize);
  files = co_await put_files(file_count, kFileSize, kTwoMirrors, "patched");
  for (TestFile& file : files) co_await write_range(file, 1000, 60'000);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  EXPECT_EQ((co_await get_status()).counts.stored_bytes, file_count * 2 * (kFileSize + 60'000));
  co_await fill_cluster(kTwoMirrors);
  co_await expect_protection();
  EXPECT_EQ((co_await get_status()).counts.stored_bytes, files.size() * 2 * kFileSize);
}

SIMULATION_TEST_F(FullCluster, DeletedBlobsTakeNoSpaceAfterARestart) {
  co_await start_cluster(
      {.meta_count = 1, .storage_count = 2, .shard_count = 2, .target = {.capacity_bytes = 32 * kMiB}});
  files = co_await put_files(150, kFileSize, kTwoMirrors, "old");
  for (size_t index = 0; index < files.size(); ++index) {
    if (index % 4 != 0) co_await remove_file(files[index]);
  }
  co_await sleep_for(10s);
  co_await restart_nodes(cluster->get_storage_names());
  EXPECT_GE(co_await fill_cluster(kTwoMirrors), 220);
}

SIMULATION_TEST_F(FullCluster, StridedFileIsCopiedWithoutItsHoles) { return test_strided_file(4 * kKiB); }

SIMULATION_TEST_F(FullCluster, StridedFileWithTooManyRangesForOneLayerIsProtected) {
  return test_strided_file(512);
}

SIMULATION_TEST_F(FullCluster, ReservationCoversTheOverheadOfTinyBlobs) {
  co_await start_small_cluster();
  co_await set_paused(true);
  files = co_await put_files(100, 10, kTwoMirrors);
  EXPECT_GE((co_await get_status()).counts.deferred_bytes, files.size() * storage::get_stored_size(10));
  co_await expect_protection();
}

SIMULATION_TEST_F(FullCluster, WritersWaitForRebalancingIfOneDomainHasAllFreeSpace) {
  co_await start_small_cluster(3);
  const size_t file_count = co_await fill_cluster(kTwoMirrors);
  cluster->start_node("storage-3");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_GT(co_await fill_cluster(kTwoMirrors), file_count / 4);
  co_await expect_protection();
}

// The first copies of the stale files are on the new server, which then has all free space.
SIMULATION_TEST_F(FullCluster, ResyncWaitsForRebalancingIfOneDomainHasAllFreeSpace) {
  co_await start_cluster({.meta_count = 1,
                          .storage_count = 2,
                          .shard_count = 1,
                          .meta = {.files = {.rebalance_interval = 1h}},
                          .target = {.capacity_bytes = kCapacity}});
  co_await fill_cluster(kTwoMirrors);
  co_await set_paused(true);
  cluster->start_node("storage-2");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  for (const TestFile& file : co_await put_files(2, 1'000'000, kOneMirror, "large")) {
    CO_ASSERT_OK(co_await add_mirror(file));
    files.push_back(file);
  }
  co_await sleep_for(1min);
  co_await expect_protection();
}

// Two servers become full, which makes folds due. Those need space on all three.
SIMULATION_TEST_F(FullCluster, FoldThatDoesNotFitLeavesItsFileProtected) {
  co_await start_small_cluster(3);
  files = co_await put_files(45, kFileSize, kThreeMirrors);
  for (TestFile& file : std::span(files).first(6)) co_await write_range(file, 0, kFileSize / 10);
  co_await expect_protection();
  for (const char* name : {"storage-1", "storage-2"})
    cluster->get_host(name).get_disk().set_conditions({.capacity_bytes = kCapacity / 2});
  co_await sleep_for(30s);
  co_await expect_protection();
  for (const TestFile& file : files) EXPECT_TRUE((co_await describe_layout(file)).is_protected) << file.name;
}

// The write makes a fold due, and the map does not show yet that it has no space. An immediate sync sends the
// same request after a mirror command.
SIMULATION_TEST_F(FullCluster, FoldThatDoesNotFitFailsNoRequestedResync) {
  co_await start_small_cluster(2);
  co_await set_paused(true);
  TestFile file = co_await put_file("file", 2 * kMiB, {2, {}, SyncMode::kImmediate});
  co_await write_range(file, 0, kMiB);
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.capacity_bytes = kCapacity / 2});
  EXPECT_OK(co_await admin->resync_mirrors(file.id));
  EXPECT_EQ(co_await get_states(file), "in-sync in-sync");
  co_await expect_contents(file);
}

SIMULATION_TEST_F(FullCluster, DISABLED_WritersWaitForRebalancingToAVerySlowDisk) {
  co_await start_small_cluster(3);
  const size_t file_count = co_await fill_cluster(kTwoMirrors);
  cluster->start_node("storage-3");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  cluster->get_host("storage-3").get_disk().set_conditions({.latency = {8s, 8s}});
  EXPECT_GT(co_await fill_cluster(kTwoMirrors), file_count / 4) << "ENOSPC beside free space";
}

// The write needs all ten domains, and rebalancing frees the nine full ones in succession.
SIMULATION_TEST_F(FullCluster, WritersWaitWhileRebalancingFreesOtherTargets) {
  co_await start_cluster(
      {.meta_count = 1, .storage_count = 9, .shard_count = 2, .target = {.capacity_bytes = 4 * kCapacity}});
  co_await fill_cluster(kOneMirror);
  cluster->start_node("storage-9");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  cluster->get_host("storage-9")
      .get_disk()
      .set_conditions({.latency = {600ms, 600ms}, .bytes_per_second = kMiB});
  CO_ASSERT_OK(co_await client->put_file({}, "wide", Bytes::take_string(make_random_bytes(kMiB)),
                                         {.policy = Policy{.data_mirror_count = 1, .geometry = {8, 2}}}));
  co_await expect_protection();
}

SIMULATION_TEST_F(FullCluster, WritersDoNotWaitForRebalancingOfAnotherPool) {
  co_await start_small_cluster();
  co_await fill_cluster(kOneMirror);
  co_await add_rebalancing_pool();
  TaskGroup removals;
  removals.spawn(remove_files_periodically(20s));
  const TimePoint start_time = get_time();
  EXPECT_ERROR(co_await client->put_file({}, "large", Bytes::take_string(make_random_bytes(4 * kMiB)),
                                         {.policy = kOneMirror}),
               ErrorCode::kNoSpace);
  EXPECT_LT(get_time() - start_time, 20s);
}

SIMULATION_TEST_F(FullCluster, FullPoolRebalancesBesideAnotherPool) {
  co_await start_small_cluster(3);
  const size_t file_count = co_await fill_cluster(kTwoMirrors);
  co_await add_rebalancing_pool();
  cluster->start_node("storage-3");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_GT(co_await fill_cluster(kTwoMirrors), file_count / 4);
}

// Six units share five domains, and four domains would give the same fault tolerance.
SIMULATION_TEST_F(FullCluster, RebalancingLeavesNoDomainOfAChunkUnused) {
  co_await start_small_cluster(5);
  const std::vector<TestFile> striped_files =
      co_await put_files(60, kFileSize, kTwoMirrorsWithParity, "striped");
  co_await fill_cluster(kOneMirror);
  co_await expect_protection();
  co_await set_paused(true);
  cluster->get_storage_options("storage-5").failure_domain = "storage-0";
  cluster->start_node("storage-5");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_GT((co_await rebalance_targets(get_connection())).value().moved_bytes, 0);
  for (const TestFile& file : striped_files) {
    absl::flat_hash_set<std::string> domain_names;
    for (const MirrorReport& mirror : (co_await describe_layout(file)).mirrors) {
      for (const std::string& name : mirror.server_names) domain_names.insert(cluster->get_domain_name(name));
    }
    EXPECT_EQ(domain_names.size(), 5) << file.name;
  }
}

// The faults of journal/352-twenty-bursts.md.
SIMULATION_TEST_F(FullCluster, BurstsContinueAt80PercentWithASlowDiskAndALostServer) {
  constexpr Policy kPolicy{.data_mirror_count = 1, .geometry = {8, 2}};
  constexpr uint64_t kDiskBytes = 32 * kMiB;
  constexpr size_t kSize = 512 * kKiB;
  constexpr size_t kBurstFileCount = 16 * kDiskBytes * 8 / 10 / (kSize * 10 / 8) / 4;
  co_await start_cluster(
      {.meta_count = 1, .storage_count = 16, .shard_count = 2, .target = {.capacity_bytes = kDiskBytes}});
  const Bytes contents = Bytes::take_string(make_random_bytes(kSize));
  for (int burst = 0; burst < 12; ++burst) {
    if (burst == 4)
      cluster->get_host("storage-0")
          .get_disk()
          .set_conditions({.latency = {300ms, 300ms}, .bytes_per_second = kMiB});
    if (burst == 8) co_await destroy_server("storage-1");
    if (burst == 11) {
      for (const char* name : {"storage-16", "storage-17"}) cluster->start_node(name);
    }
    for (size_t index = 0; burst >= 4 && index < kBurstFileCount; ++index)
      CO_ASSERT_OK(
          co_await client->get_namespace().unlink({}, kRootInode, fmt::format("{}-{}", burst - 4, index)));
    for (size_t index = 0; index < kBurstFileCount; ++index)
      CO_ASSERT_OK(
          co_await client->put_file({}, fmt::format("{}-{}", burst, index), contents, {.policy = kPolicy}));
  }
  co_await expect_protection();
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
}

}  // namespace
}  // namespace ridge
