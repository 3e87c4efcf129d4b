// Merges keep the redundancy that a chunk has, and resync restores all of it.

#include "layout/pools.h"
#include "simulation/files/file_cluster.h"
#include "support/seeds.h"

namespace ridge {
namespace {

constexpr Policy kWideParity{.geometry = {4, 2}};
constexpr Policy kImmediateMirrorsWithParity{2, {2, 1}, SyncMode::kImmediate};
constexpr size_t kProtectedSize = 2'000'000;
constexpr std::array kFailedServerNames{"storage-3", "storage-4", "storage-5"};

class Redundancy : public FileCluster {
 public:
  Task<> start_servers(uint32_t storage_count) {
    return start_cluster({.meta_count = 1,
                          .storage_count = storage_count,
                          .shard_count = 2,
                          .meta = {.root = {.failure_delay = 10h}, .files = {.max_layer_count = 8}}});
  }

  Task<TestFile> put_colocated_file() {
    co_await start_cluster({.meta_count = 1,
                            .storage_count = 6,
                            .shard_count = 1,
                            .meta = {.files = {.rebalance_interval = 0s}}});
    for (const char* name : kFailedServerNames) co_await change_server(name, ServerAction::kFail);
    EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
    TestFile file = co_await put_protected_file("file", 200'000, kTwoMirrorsWithParity);
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    EXPECT_LT((co_await describe_layout(file)).fault_tolerance, 3);
    co_return file;
  }

  Task<> return_servers() {
    for (const char* name : kFailedServerNames) co_await change_server(name, ServerAction::kEnable);
    EXPECT_OK(co_await cluster->wait_until_ready());
  }

  Task<> append_records(TestFile& file, int record_count) {
    for (int index = 0; index < record_count && !testing::Test::HasFailure(); ++index)
      co_await write_range(file, file.contents.size(), 100);
  }

  Task<> restart_servers() {
    for (const std::string& name : cluster->get_storage_names()) cluster->start_node(name);
    EXPECT_OK(co_await cluster->wait_until_ready());
  }

  // Stops each server from `first_index` on in turn.
  Task<> expect_protected_prefix(const TestFile& file, size_t first_index) {
    const std::vector<std::string> names = cluster->get_storage_names();
    for (const std::string& name : std::span(names).subspan(first_index)) {
      cluster->get_host(name).kill();
      const std::unique_ptr<Client> reader = co_await connect_client();
      CO_ASSERT_ASSIGN(OpenFile open_file, co_await reader->open_file({}, file.name, O_RDONLY));
      CO_ASSERT_ASSIGN(const ByteChain data, co_await open_file.read(0, kProtectedSize));
      EXPECT_TRUE(data.to_string() == file.contents.substr(0, kProtectedSize));
      cluster->start_node(name);
      co_await sleep_for(10s);
    }
  }

  // For four or five domains, on which the six units of a file have a fault tolerance of 1 or 2.
  Task<std::vector<TestFile>> put_files_with_shared_domains() {
    std::vector<TestFile> files = co_await put_files(24, 200'000, kImmediateMirrorsWithParity);
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    EXPECT_GT(std::ranges::count(co_await list_fault_tolerances(files), 2), 0);
    co_return files;
  }

  Task<std::vector<uint32_t>> list_fault_tolerances(const std::vector<TestFile>& files) {
    std::vector<uint32_t> tolerances;
    tolerances.reserve(files.size());
    for (const TestFile& file : files) tolerances.push_back((co_await describe_layout(file)).fault_tolerance);
    co_return tolerances;
  }

  Task<> expect_fault_tolerances(const std::vector<TestFile>& files, std::vector<uint32_t> min_tolerances) {
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    const std::vector<uint32_t> tolerances = co_await list_fault_tolerances(files);
    for (size_t index = 0; index < files.size(); ++index)
      EXPECT_GE(tolerances[index], min_tolerances[index]) << files[index].name;
    co_await expect_contents(files);
    co_await expect_clean_check();
  }

  Task<> test_pause(Policy policy) {
    co_await start_servers(8);
    TestFile file = co_await put_protected_file("file", kProtectedSize, policy);
    co_await set_paused(true);
    co_await append_records(file, 100);
    co_await expect_protected_prefix(file, 0);
  }

  Task<> test_outage(Policy policy, uint32_t storage_count, uint32_t fault_tolerance) {
    co_await start_servers(storage_count);
    TestFile file = co_await put_protected_file("file", kProtectedSize, policy);
    cluster->get_host("storage-0").kill();
    // Other unplaceable files lengthen the retry delay.
    co_await put_files(8, kProtectedSize, policy, "other");
    co_await sleep_for(1min);
    co_await append_records(file, 500);
    if (fault_tolerance > 1) co_await expect_protected_prefix(file, 1);
    co_await restart_servers();
    EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
    EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, fault_tolerance);
    co_await expect_contents(file);
  }
};

SIMULATION_TEST_F(Redundancy, MergesDuringAPauseKeepParity) { return test_pause(kWideParity); }

SIMULATION_TEST_F(Redundancy, MergesDuringAPauseKeepTheStaleMirrorAsASource) {
  return test_pause(kTwoMirrors);
}

SIMULATION_TEST_F(Redundancy, SavesDuringAnOutageKeepParity) { return test_outage(kWideParity, 6, 2); }

Task<> test_outage_of_three_mirrors(Simulator& /*simulator*/) {
  Redundancy fixture;
  co_await fixture.test_outage(kThreeMirrors, 3, 2);
}

// Only some seeds place a rewritten mirror in the domain of the primary's old layers.
TEST(RedundancySeeds, SavesDuringAnOutageKeepTwoOfThreeMirrors) {
  for (const uint64_t seed : list_test_seeds(16)) run_simulation(test_outage_of_three_mirrors, seed);
}

SIMULATION_TEST_F(Redundancy, SavesSucceedOnOneOfTwoServers) { return test_outage(kTwoMirrors, 2, 1); }

SIMULATION_TEST_F(Redundancy, MirrorsAreSeparatedAfterAnOutage) {
  co_await start_servers(8);
  for (int index = 3; index < 8; ++index) cluster->get_host(fmt::format("storage-{}", index)).kill();
  co_await sleep_for(10s);
  const std::vector<TestFile> files = co_await put_files(5, 200'000, kTwoMirrorsWithParity);
  co_await sleep_for(1min);
  co_await restart_servers();
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  for (const TestFile& file : files) EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 3);
  co_await expect_clean_check();
}

// Six units must use every domain. After a move that leaves one unused, resync would have to move another.
SIMULATION_TEST_F(Redundancy, RebalancingLeavesFilesProtected) {
  co_await start_cluster({.meta_count = 1, .storage_count = 4, .shard_count = 1});
  const TestFile moved_file = co_await put_protected_file("moved", 100'000, kTwoMirrorsWithParity);
  co_await put_protected_file("movable", 100'000, kTwoMirrors);
  CO_ASSERT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  cluster->start_node("storage-4");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await sleep_for(3s);
  for (const std::string& name : cluster->get_storage_names())
    cluster->get_host(name).get_disk().set_conditions({.latency = {100ms, 100ms}});
  uint64_t moved_bytes = 0;
  for (uint32_t id = 1; id <= 4; ++id) {
    const EvacuateTargetRequest request{TargetId{id}, kGiB, {}, {TargetId{id}}};
    CO_ASSERT_ASSIGN(const EvacuateTargetReply reply,
                     co_await get_connection().call_shard(ShardId{1}, request));
    moved_bytes += reply.moved_bytes;
    const LayoutReport report = co_await describe_layout(moved_file);
    EXPECT_TRUE(report.is_protected) << "target " << id;
    EXPECT_FALSE(get_queue_class(report.layout)) << "target " << id;
  }
  EXPECT_GT(moved_bytes, 0);
}

SIMULATION_TEST_F(Redundancy, FoldKeepsTheFaultTolerance) {
  co_await start_servers(4);
  std::vector<TestFile> files = co_await put_files_with_shared_domains();
  const std::vector<uint32_t> tolerances = co_await list_fault_tolerances(files);
  const uint64_t written_bytes = (co_await get_counters()).statistics.written_bytes;
  for (TestFile& file : files) co_await truncate_file(file, 60'000);
  co_await expect_fault_tolerances(files, tolerances);
  EXPECT_EQ((co_await get_counters()).statistics.written_bytes - written_bytes, files.size() * 3 * 60'000);
}

// Each record has four units in four domains. Their merge would have six.
SIMULATION_TEST_F(Redundancy, MergeIntoWiderStripesWaitsForTheLayerBound) {
  co_await start_cluster({.meta_count = 1, .storage_count = 4, .shard_count = 1});
  TestFile file = co_await put_file("file", 1000, kImmediateMirrorsWithParity);
  for (int index = 0; index < 60; ++index) co_await write_range(file, file.contents.size(), 1000);
  co_await expect_fault_tolerances({file}, {3});
  for (int index = 0; index < 80; ++index) co_await write_range(file, file.contents.size(), 1000);
  co_await expect_fault_tolerances({file}, {2});
  EXPECT_GT((co_await get_counters()).statistics.written_bytes, 0);
}

SIMULATION_TEST_F(Redundancy, DrainKeepsTheFaultTolerance) {
  co_await start_servers(5);
  const std::vector<TestFile> files = co_await put_files_with_shared_domains();
  const std::vector<uint32_t> tolerances = co_await list_fault_tolerances(files);
  co_await change_server("storage-4", ServerAction::kDrain);
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  co_await expect_fault_tolerances(files, tolerances);
}

SIMULATION_TEST_F(Redundancy, ConversionKeepsTheFaultTolerance) {
  co_await start_servers(4);
  for (int index = 4; index < 8; ++index) {
    const std::string name = fmt::format("storage-{}", index);
    cluster->get_storage_options(name).pool_name = "new";
    cluster->start_node(name);
  }
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await sleep_for(5s);
  Policy policy = kImmediateMirrorsWithParity;
  policy.pool_ids = {derive_pool_id("new")};
  const std::vector<TestFile> files = co_await put_files_with_shared_domains();
  const std::vector<uint32_t> tolerances = co_await list_fault_tolerances(files);
  for (const TestFile& file : files) EXPECT_OK(co_await admin->convert_mirrors(file.id, policy));
  co_await expect_fault_tolerances(files, tolerances);
}

// An assigned domain refuses its units before the map shows that it is full.
SIMULATION_TEST_F(Redundancy, FoldIsRefusedIfAFailoverLowersTheFaultTolerance) {
  co_await start_servers(4);
  std::vector<TestFile> files = co_await put_files_with_shared_domains();
  const std::vector<uint32_t> tolerances = co_await list_fault_tolerances(files);
  cluster->get_host("storage-3").get_disk().set_conditions({.capacity_bytes = 0});
  for (TestFile& file : files) {
    CO_ASSERT_ASSIGN(OpenFile handle, co_await client->open_file({}, file.name, O_WRONLY));
    // These calls may report the failure of the fold, after they have changed the size.
    std::ignore = co_await handle.truncate(60'000);
    std::ignore = co_await handle.close();
    file.contents.resize(60'000);
  }
  co_await sleep_for(5s);
  EXPECT_THAT(co_await list_fault_tolerances(files), testing::Pointwise(testing::Ge(), tolerances));
  cluster->get_host("storage-3").get_disk().set_conditions({});
  co_await sleep_for(1min);
  co_await expect_fault_tolerances(files, tolerances);
}

// Six units share three domains, and nothing is left to do while the other servers are failed.
SIMULATION_TEST_F(Redundancy, MirrorsAreSeparatedAfterFailedServersReturn) {
  const TestFile file = co_await put_colocated_file();
  co_await return_servers();
  co_await sleep_for(10s);
  EXPECT_EQ((co_await describe_layout(file)).fault_tolerance, 3);
  co_await expect_clean_check();
}

// The restart of a server makes the shard derive the flags of its chunks again.
SIMULATION_TEST_F(Redundancy, FileStaysProtectedWhenFailedServersReturn) {
  const TestFile file = co_await put_colocated_file();
  co_await set_paused(true);
  co_await return_servers();
  cluster->get_host("storage-0").kill();
  co_await restart_servers();
  EXPECT_EQ(co_await wait_for_repair(), WaitOutcome::kProtected);
  EXPECT_TRUE((co_await describe_layout(file)).is_protected);
  EXPECT_EQ((co_await get_status()).counts.unprotected_file_count, 0);
}

SIMULATION_TEST_F(Redundancy, ImmediateFileIsProtectedWhileTheOnlyUnusedDomainIsDown) {
  co_await start_servers(6);
  TestFile file = co_await put_file(
      "file", 200'000, {.data_mirror_count = 2, .geometry = {2, 1}, .sync_mode = SyncMode::kImmediate});
  cluster->get_host("storage-0").kill();
  co_await sleep_for(10s);
  co_await overwrite_file(file, 200'000);
  CO_ASSERT_OK(co_await admin->resync_mirrors(file.id));
  co_await truncate_file(file, 199'999);
  EXPECT_EQ(co_await wait_for_resync(), WaitOutcome::kProtected);
  EXPECT_TRUE((co_await describe_layout(file)).is_protected);
}

}  // namespace
}  // namespace ridge
