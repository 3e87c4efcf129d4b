#include "base/checksum.h"
#include "protocol/file_messages.h"
#include "simulation/files/file_cluster.h"

namespace ridge {
namespace {

class Repair : public FileCluster {
 protected:
  // Flips a bit of the first copy of `bytes` on the server's disk.
  void corrupt_bytes(const std::string& server, std::string_view bytes) {
    SimulatedDisk& disk = cluster->get_host(server).get_disk();
    for (const auto& [path, file] : disk.take_snapshot().files) {
      const size_t offset = file.read(0, file.get_size()).view().find(bytes);
      if (offset != std::string::npos) return disk.corrupt_byte(path, offset);
    }
    ADD_FAILURE() << server << " does not have the bytes";
  }

  Task<std::string> find_unit_server(const TestFile& file, size_t unit_index) {
    const InodeReply reply =
        (co_await client->get_namespace().get_inode({}, file.id, {.access = kReadAccess, .chunk_limit = 1}))
            .value();
    const BlobRef blob = reply.chunks.at(0).copies.at(0).layers.at(0).units.at(unit_index);
    co_return get_server_name(*get_connection().get_map(), blob.target_id);
  }
};

SIMULATION_TEST_F(Repair, LosingAThirdOfTheServersTwoAtATimeLosesNothing) {
  co_await start_cluster({.storage_count = 12});
  const Policy policy{.geometry = {4, 2}};
  std::vector<TestFile> files = co_await put_files(40, 400'000, policy);
  files.push_back(co_await put_file("large", 2 * kChunkSize + 1, policy));
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await set_paused(true);
  for (int round = 0; round < 2; ++round) {
    const std::vector<std::string> servers = (co_await describe_layout(files[0])).mirrors[0].server_names;
    co_await destroy_server(servers[0]);
    co_await destroy_server(servers[1]);
    if (round == 1) co_await restart_leader();
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
    const FileCounts counts = (co_await get_status()).counts;
    EXPECT_EQ(counts.degraded_file_count + counts.lost_file_count + counts.unprotected_file_count, 0);
    for (const TestFile& file : files)
      EXPECT_EQ((co_await admin->describe_layout(file.id)).value().fault_tolerance, 2);
    co_await sleep_for(10s);
  }
  co_await expect_contents(files);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Repair, ADownServerIsReportedButNotRebuiltUntilItFails) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("file", 1000, kTwoMirrors);
  cluster->get_host(co_await get_server(file, 2)).kill();
  const ShardStatus status = co_await get_status();
  EXPECT_EQ(status.counts.degraded_file_count, 1);
  EXPECT_EQ(status.counts.unprotected_file_count, 1);
  EXPECT_EQ(status.outage_counts.unavailable_file_count, 0);
  const LayoutReport report = co_await describe_layout(file);
  EXPECT_EQ(report.fault_tolerance, 0);
  EXPECT_TRUE(report.mirrors[1].is_degraded && !report.mirrors[0].is_degraded);
  EXPECT_EQ(co_await wait_for_repair(20s), WaitOutcome::kPending);
  EXPECT_EQ((co_await get_status()).statistics.repaired_bytes, 0);
  EXPECT_EQ(co_await wait_for_repair(1h), WaitOutcome::kProtected);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 1);
}

SIMULATION_TEST_F(Repair, TheOnlyFreshCopyIsReportedAndReturnsWithItsServer) {
  co_await start_cluster();
  TestFile file = co_await put_protected_file("file", 10'000, kTwoMirrors);
  co_await set_paused(true);
  co_await overwrite_file(file, 5000);
  const std::string server = co_await get_server(file, 1);
  cluster->get_host(server).kill();
  for (const bool is_lost : {false, true}) {
    if (is_lost) co_await change_server(server, ServerAction::kFail);
    const ShardStatus status = co_await get_status();
    EXPECT_EQ(status.counts.lost_file_count, is_lost);
    EXPECT_EQ(status.outage_counts.unavailable_file_count, !is_lost);
    const std::vector<LostFile> lost_files = co_await list_lost_files();
    CO_ASSERT_EQ(lost_files.size(), 1U);
    EXPECT_EQ(lost_files[0].path, "/file");
    EXPECT_EQ(lost_files[0].state, is_lost ? LostState::kLost : LostState::kUnavailable);
    EXPECT_EQ(lost_files[0].ranges, (RangeList{{0, 5000}}));
    EXPECT_THAT(lost_files[0].reason, testing::HasSubstr(server));
    EXPECT_ERROR(co_await read_file(file.name), ErrorCode::kDataUnavailable);
  }
  co_await set_paused(false);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kLost);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kLost);
  EXPECT_EQ((co_await admin->wait_for_resync(file.id)).value(), WaitOutcome::kLost);

  cluster->start_node(server);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  EXPECT_THAT(co_await list_lost_files(), testing::IsEmpty());
  co_await expect_contents(file);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Repair, ALostFileCanBeRestoredOverwrittenOrDeleted) {
  co_await start_cluster({.storage_count = 8});
  co_await set_paused(true);
  for (const std::string name : {"restored", "overwritten", "deleted"}) {
    TestFile file = co_await put_protected_file(name, 10'000, kTwoMirrors);
    const TestFile old_file = file;
    co_await overwrite_file(file, 100);
    EXPECT_ERROR(co_await admin->restore_file(file.id), ErrorCode::kRefused);
    co_await destroy_server(co_await get_server(file, 1));
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kLost);
    EXPECT_TRUE((co_await describe_layout(file)).is_lost);
    if (name == "restored") {
      CO_ASSERT_OK(co_await admin->restore_file(file.id));
      co_await expect_contents(old_file);
    } else if (name == "overwritten") {
      co_await overwrite_file(file, 200);
      co_await expect_contents(file);
      CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
    } else {
      co_await remove_file(file);
    }
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  }
  co_await set_paused(false);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Repair, TheLostRangesOfAFileOfManyChunksAreListedOnce) {
  co_await start_cluster({.storage_count = 1});
  const TestFile file = co_await put_file("sparse", 0, kOneMirror);
  CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_RDWR));
  RangeList ranges;
  for (uint64_t index = 0; index < 40; ++index) {
    ranges.push_back({index * kGiB + 5, index * kGiB + 9});
    CO_ASSERT_OK(co_await handle.write(ranges.back().begin, Bytes::copy_from("data")));
  }
  CO_ASSERT_OK(co_await handle.close());
  cluster->get_host("storage-0").kill();
  EXPECT_EQ((co_await get_status()).outage_counts.unavailable_file_count, 1);
  const std::vector<LostFile> lost_files = co_await list_lost_files();
  CO_ASSERT_EQ(lost_files.size(), 1U);
  EXPECT_EQ(lost_files[0].ranges, ranges);
}

SIMULATION_TEST_F(Repair, AnOldDiskIsReconciled) {
  co_await start_cluster({.storage_count = 2});
  SimulatedHost& host = cluster->get_host("storage-1");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot();
  const std::vector<TestFile> files = co_await put_files(300, 500, kTwoMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  host.crash();
  host.get_disk().restore_snapshot(old_disk);
  cluster->start_node("storage-1");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  co_await expect_clean_check();
  cluster->wipe_node("storage-0");
  co_await expect_contents(files);
}

SIMULATION_TEST_F(Repair, CommitOfABlobThatItsDiskHasLostIsRefused) {
  co_await start_cluster({.storage_count = 1});
  const TestFile file = co_await put_file("file", 0, kOneMirror);
  ShardCaller& caller = client->get_shard_caller();
  CO_ASSERT_ASSIGN(const AcquireGrantReply grant,
                   co_await caller.call_read(get_shard_id(file.id), AcquireGrantRequest()));
  SimulatedDisk& disk = cluster->get_host("storage-0").get_disk();
  const DiskSnapshot snapshot = disk.take_snapshot();
  const BlobRef blob{TargetId{1}, make_blob_id(grant.grant_id, 0), compute_checksum("data")};
  const PutBlobRequest put{
      .blob_id = blob.blob_id, .checksum = blob.checksum, .data = Bytes::copy_from("data")};
  CO_ASSERT_ASSIGN(const PutBlobReply reply, co_await get_connection().call_target(blob.target_id, put));
  cluster->get_host("storage-0").crash();
  disk.restore_snapshot(snapshot);
  cluster->start_node("storage-0");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);

  const ChunkWrite write{.layer = {.ranges = {{0, 4}}, .unit_size = 4, .units = {blob}},
                         .receipts = {reply.receipt}};
  const CommitWriteRequest request{.inode_id = file.id, .write = {.chunks = {write}}};
  EXPECT_ERROR(co_await caller.call_mutation(get_shard_id(file.id), request), ErrorCode::kGrantClosed);
  co_await expect_contents(file);
  EXPECT_THAT(co_await list_lost_files(), testing::IsEmpty());
}

// The first map in which the shard sees the new target already counts the loss.
SIMULATION_TEST_F(Repair, CommitOfABlobThatATargetLostBeforeTheShardKnewItIsRefused) {
  co_await start_cluster({.meta_count = 2, .storage_count = 1, .shard_count = 1, .replica_count = 1});
  const TestFile file = co_await put_file("file", 0, kOneMirror);
  const ShardId shard_id = get_shard_id(file.id);
  ShardCaller& caller = client->get_shard_caller();
  CO_ASSERT_ASSIGN(const AcquireGrantReply grant, co_await caller.call_read(shard_id, AcquireGrantRequest()));
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(shard_id));
  cluster->get_host(leader_name).kill();
  cluster->start_node("storage-1");
  co_await sleep_for(2s);
  CO_ASSERT_OK(co_await get_connection().refresh_map());
  SimulatedDisk& disk = cluster->get_host("storage-1").get_disk();
  const DiskSnapshot snapshot = disk.take_snapshot();
  const BlobRef blob{TargetId{2}, make_blob_id(grant.grant_id, 0), compute_checksum("data")};
  const PutBlobRequest put{
      .blob_id = blob.blob_id, .checksum = blob.checksum, .data = Bytes::copy_from("data")};
  CO_ASSERT_ASSIGN(const PutBlobReply reply, co_await get_connection().call_target(blob.target_id, put));
  cluster->get_host("storage-1").crash();
  disk.restore_snapshot(snapshot);
  cluster->start_node("storage-1");
  co_await sleep_for(3s);
  cluster->start_node(leader_name);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());

  const ChunkWrite write{.layer = {.ranges = {{0, 4}}, .unit_size = 4, .units = {blob}},
                         .receipts = {reply.receipt}};
  const CommitWriteRequest request{.inode_id = file.id, .write = {.chunks = {write}}};
  EXPECT_ERROR(co_await caller.call_mutation(shard_id, request), ErrorCode::kGrantClosed);
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Repair, VerifyNamesACorruptUnitAndItIsRebuilt) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("file", 300'000, kParityPolicy);
  EXPECT_THAT((co_await admin->verify_mirrors(file.id)).value().findings, testing::IsEmpty());
  const std::string server = co_await find_unit_server(file, 1);
  corrupt_bytes(server, std::string_view(file.contents).substr(200'000, 32));
  CO_ASSERT_ASSIGN(const VerifyReport report, co_await admin->verify_mirrors(file.id));
  CO_ASSERT_EQ(report.findings.size(), 1U);
  EXPECT_EQ(report.findings[0].mirror_id, MirrorId{1});
  EXPECT_THAT(report.findings[0].reason, testing::HasSubstr(server));
  co_await sleep_for(5s);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  EXPECT_THAT((co_await admin->verify_mirrors(file.id)).value().findings, testing::IsEmpty());
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Repair, TheCheckFindsACorruptBlob) {
  co_await start_cluster();
  const TestFile file = co_await put_protected_file("file", 1000, kOneMirror);
  corrupt_bytes(co_await get_server(file, 1), file.contents.substr(500, 32));
  CO_ASSERT_ASSIGN(const CheckReport report,
                   co_await check_cluster(client->get_namespace(), get_connection()));
  EXPECT_THAT(report.violations, testing::ElementsAre(testing::HasSubstr("missing or corrupt")));
}

SIMULATION_TEST_F(Repair, DamageThatOnlyTheRootGroupRecordedSurvivesARestart) {
  co_await start_cluster({.meta_count = 1, .storage_count = 2});
  const TestFile file = co_await put_protected_file("file", 100'000, kTwoMirrors);
  SimulatedHost& host = cluster->get_host("storage-0");
  // The restart gives the segment a footer, so that the next recovery does not read the blob.
  host.kill();
  cluster->start_node("storage-0");
  co_await sleep_for(10s);
  corrupt_bytes("storage-0", file.contents.substr(90'000, 32));
  host.get_disk().set_conditions({.write_error_probability = 1});
  const std::shared_ptr<const ClusterMap> map = get_connection().get_map();
  for (const TargetInfo& target : map->targets) {
    if (get_server_name(*map, target.id) != "storage-0") continue;
    CO_ASSERT_ASSIGN(const auto listing,
                     co_await get_connection().call_target(target.id, ListBlobsRequest{}));
    const CheckBlobsRequest request{std::vector(1, listing.blobs.at(0).blob_id), true};
    CO_ASSERT_ASSIGN(const auto check, co_await get_connection().call_target(target.id, request));
    CO_ASSERT_EQ(check.missing_blob_ids, request.blob_ids);
  }
  // The status request probes the server, which restarts before the shards get the resulting map.
  cluster->get_host("meta-0").get_disk().set_conditions({.latency = {200ms, 200ms}});
  co_await with_timeout(100ms, wait_for_repair());
  host.kill();
  host.get_disk().set_conditions({});
  cluster->get_host("meta-0").get_disk().set_conditions({});
  cluster->start_node("storage-0");
  co_await sleep_for(10s);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  co_await destroy_server("storage-1");
  co_await expect_contents(file);
}

SIMULATION_TEST_F(Repair, AnAppendDuringARepairSurvives) {
  co_await start_cluster({.storage_count = 6});
  TestFile file = co_await put_protected_file("file", 300'000, kParityPolicy);
  const std::string server = co_await find_unit_server(file, 0);
  for (const std::string& name : cluster->get_storage_names()) {
    cluster->get_host(name).get_disk().set_conditions({.latency = {10ms, 200ms}});
  }
  co_await destroy_server(server);
  for (int count = 0; count < 5; ++count) co_await write_range(file, file.contents.size(), 1000);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  cluster->wipe_node(co_await find_unit_server(file, 1));
  co_await expect_contents(file);
}

// The result is parallel to the servers of the map.
Task<std::vector<uint64_t>> count_mirrors_by_server(FileCluster& cluster,
                                                    const std::vector<TestFile>& files) {
  const std::vector<ServerInfo> servers = cluster.get_connection().get_map()->servers;
  std::vector<uint64_t> counts(servers.size());
  for (const TestFile& file : files) {
    const LayoutReport report = co_await cluster.describe_layout(file);
    for (const MirrorReport& mirror : report.mirrors) {
      for (size_t index = 0; index < servers.size(); ++index)
        counts[index] += std::ranges::count(mirror.server_names, servers[index].name);
    }
  }
  co_return counts;
}

SIMULATION_TEST_F(Repair, ADrainEmptiesTheServerAndKeepsThePlacementRule) {
  co_await start_cluster();
  const std::vector<TestFile> files = co_await put_files(30, 300'000, kParityPolicy);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  const std::string server = co_await get_server(files[0], 1);
  co_await change_server(server, ServerAction::kDrain);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  EXPECT_THAT(co_await count_mirrors_by_server(*this, files), testing::UnorderedElementsAre(0, 30, 30, 30));

  // No free domain remains for a second drain.
  co_await change_server(co_await get_server(files[0], 1), ServerAction::kDrain);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kUnplaceable);
  cluster->wipe_node(server);
  for (const TestFile& file : files)
    EXPECT_EQ((co_await admin->describe_layout(file.id)).value().fault_tolerance, 1);
}

SIMULATION_TEST_F(Repair, RebalancingFillsNewServers) {
  co_await start_cluster({.storage_count = 2});
  const std::vector<TestFile> files = co_await put_files(100, 10'000, kTwoMirrors);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  cluster->start_node("storage-2");
  cluster->start_node("storage-3");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  CO_ASSERT_ASSIGN(const RebalanceResult result, co_await rebalance_targets(get_connection()));
  EXPECT_EQ(result.overfull_target_count, 2);
  EXPECT_THAT(co_await count_mirrors_by_server(*this, files),
              testing::Each(testing::AllOf(testing::Ge(30), testing::Le(70))));
  EXPECT_EQ((co_await get_status()).counts.unprotected_file_count, 0);
  co_await expect_contents(files);
  co_await expect_clean_check();
}

SIMULATION_TEST_F(Repair, RebalancingFillsAServerThatWasJustEnabled) {
  co_await start_cluster({.storage_count = 3});
  co_await put_files(30, 10'000, kTwoMirrors);
  for (int round = 0; round < 5; ++round) {
    co_await change_server("storage-0", ServerAction::kDrain);
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
    co_await sleep_for(30s);
    // A shard fetches the map only some time after its previous change.
    co_await change_server("storage-1", ServerAction::kDrain);
    for (const char* name : {"storage-1", "storage-0"}) co_await change_server(name, ServerAction::kEnable);
    CO_ASSERT_ASSIGN(const RebalanceResult result, co_await rebalance_targets(get_connection()));
    EXPECT_GT(result.moved_bytes, 0);
  }
}

class Rebalancing : public FileCluster {
 protected:
  Task<> grow_full_cluster(Duration rebalance_interval) {
    co_await start_cluster({.storage_count = 12,
                            .meta = {.files = {.rebalance_interval = rebalance_interval}},
                            .target = {.capacity_bytes = 64 * kMiB}});
    files_ = co_await put_files(200, 64 * kKiB, {.geometry = {8, 2}});
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    co_await sleep_for(10s);
    CO_ASSERT_ASSIGN(const ClusterView view, co_await fetch_cluster_view(get_connection()));
    for (const TargetReport& target : view.targets)
      excess_bytes_ += (std::max<uint64_t>(target.status.blob_count, 125) - 125) * 8 * kKiB;
    for (int index = 12; index < 16; ++index) cluster->start_node(fmt::format("storage-{}", index));
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
  }

  Task<> track_repairing_count(uint64_t& max_count) {
    for (;; co_await sleep_for(5ms))
      max_count = std::max(max_count, (co_await get_counters()).counts.repairing_file_count);
  }

  Task<> expect_even_targets() {
    co_await sleep_for(1min);
    CO_ASSERT_ASSIGN(const ClusterView view, co_await fetch_cluster_view(get_connection()));
    for (const TargetReport& target : view.targets) EXPECT_NEAR(target.status.blob_count, 125, 6);
    EXPECT_LE((co_await get_status()).statistics.repaired_bytes, excess_bytes_ * 11 / 10);
    co_await expect_contents(files_);
    co_await expect_clean_check();
  }

 private:
  std::vector<TestFile> files_;
  uint64_t excess_bytes_ = 0;  // The least that must move.
};

SIMULATION_TEST_F(Rebalancing, OneCommandConvergesOnWideStripes) {
  co_await grow_full_cluster(0s);
  EXPECT_OK(co_await rebalance_targets(get_connection()));
  co_await expect_even_targets();
}

SIMULATION_TEST_F(Rebalancing, NeverLowersAFaultTolerance) {
  co_await start_cluster({.storage_count = 6});
  const std::vector<TestFile> files = co_await put_files(40, 16 * kKiB, kTwoMirrorsWithParity);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  cluster->start_node("storage-6");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_GT((co_await rebalance_targets(get_connection())).value().moved_bytes, 0);
  for (const TestFile& file : files)
    EXPECT_EQ((co_await admin->describe_layout(file.id)).value().fault_tolerance, 3);
}

SIMULATION_TEST_F(Rebalancing, AMoveOfADegradedChunkStaysInItsPlacementGroup) {
  co_await start_cluster({.storage_count = 8,
                          .shard_count = 1,
                          .meta = {.root = {.placement_group_size = 4},
                                   .files = {.rebalance_interval = 0s, .max_job_count = 0}}});
  const TestFile file = (co_await put_files(1, 16 * kKiB, {2, {}, SyncMode::kImmediate})).front();
  CO_ASSERT_ASSIGN(const LayoutReport old_report, co_await admin->describe_layout(file.id));
  const std::string source_name = old_report.mirrors.front().server_names.front();
  const std::string lost_name = old_report.mirrors.back().server_names.front();
  co_await destroy_server(lost_name);
  CO_ASSERT_OK(co_await get_connection().refresh_map());
  const ClusterMap map = *get_connection().get_map();
  const TargetInfo& source = *std::ranges::find(
      map.targets, source_name, [&](const TargetInfo& target) { return get_server_name(map, target.id); });
  const TargetInfo& destination = *std::ranges::find_if(map.targets, [&](const TargetInfo& target) {
    return target.group_id == source.group_id && target.id != source.id && is_target_writable(target);
  });
  EvacuateTargetRequest request{.target_id = source.id, .max_bytes = kMiB, .map_epoch = map.epoch};
  for (const TargetInfo& target : map.targets) {
    if (target.id != destination.id) request.excluded_target_ids.push_back(target.id);
  }
  CO_ASSERT_OK(co_await get_connection().call_shard(get_shard_id(file.id), request));
  CO_ASSERT_ASSIGN(const LayoutReport report, co_await admin->describe_layout(file.id));
  EXPECT_THAT(report.mirrors.front().server_names,
              testing::ElementsAre(get_server_name(map, destination.id)));
  EXPECT_THAT(report.mirrors.back().server_names, testing::ElementsAre(lost_name));
}

SIMULATION_TEST_F(Rebalancing, MovesOfALostFileAreNoBacklog) {
  co_await start_cluster({.storage_count = 4, .meta = {.files = {.rebalance_interval = 0s}}});
  std::vector<TestFile> files = co_await put_files(100, 16 * kKiB, kOneMirror);
  for (TestFile& file : files) co_await write_range(file, 64 * kMiB, 16 * kKiB);
  // The client's write set may omit any one server.
  CO_ASSERT_ASSIGN(const LayoutReport report, co_await admin->describe_layout(files.front().id));
  co_await destroy_server(report.mirrors.front().server_names.front());
  CO_ASSERT_EQ(co_await wait_for_repair(), WaitOutcome::kLost);
  for (int index = 4; index < 8; ++index) cluster->start_node(fmt::format("storage-{}", index));
  co_await sleep_for(30s);
  uint64_t max_repairing_count = 0;
  TaskGroup tasks;
  tasks.spawn(track_repairing_count(max_repairing_count));
  EXPECT_GT((co_await rebalance_targets(get_connection())).value().moved_bytes, 0);
  EXPECT_EQ(max_repairing_count, 0);
}

SIMULATION_TEST_F(Rebalancing, NewServersFillByThemselves) {
  co_await grow_full_cluster(FileOptions().rebalance_interval);
  co_await expect_even_targets();
}

}  // namespace
}  // namespace ridge
