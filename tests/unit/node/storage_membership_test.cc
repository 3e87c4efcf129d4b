#include "base/checksum.h"
#include "cluster_fixture.h"
#include "protocol/change_log.h"

namespace ridge {
namespace {

using enum TargetState;

struct StorageMembership : ClusterFixture {};

SIMULATION_TEST_F(StorageMembership, RegistersTargetsInTheirRacks) {
  CO_ASSERT_OK(
      co_await start_cluster({.storage_count = 4, .targets_per_server = 5, .servers_per_domain = 2}));
  EXPECT_EQ(count_targets(kUp), 20);
  EXPECT_EQ(count_usable_domains(get_map()), 2);
  EXPECT_EQ(get_targets("storage-0")[0].domain_id, get_targets("storage-1")[4].domain_id);
  EXPECT_EQ(get_targets("storage-0")[0].capacity_bytes, kGiB);
  EXPECT_EQ(cluster->get_connection().get_settings().default_policy, get_default_policy(2));
  cluster->start_node("storage-4");
  CO_ASSERT_TRUE(co_await wait_for_target_count(kUp, 25));
  EXPECT_EQ(count_usable_domains(get_map()), 3);
}

SIMULATION_TEST_F(StorageMembership, IdleClusterKeepsItsMapEpochOnSlowDisks) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_OK(co_await cluster->get_connection().refresh_map());
  const uint64_t epoch = get_map().epoch;
  for (const std::string& name : cluster->get_meta_names())
    cluster->get_host(name).get_disk().set_conditions({.latency = {1s, 3s}});
  for (int round = 0; round < 20; ++round) {
    SimulatedHost& host = cluster->get_host(round % 2 == 0 ? "storage-0" : "meta-0");
    host.pause();
    co_await sleep_for(700ms);
    host.resume();
    co_await sleep_for(2s);
  }
  CO_ASSERT_OK(co_await cluster->get_connection().refresh_map());
  EXPECT_EQ(get_map().epoch, epoch);
}

SIMULATION_TEST_F(StorageMembership, RebootReconcilesTheSameTargetWithoutFailingIt) {
  CO_ASSERT_OK(co_await start_cluster());
  const TargetInfo old_target = get_targets("storage-1")[0];
  cluster->get_host("storage-1").crash();
  CO_ASSERT_TRUE(co_await wait_for_target_count(kDown, 1));
  EXPECT_FALSE(co_await wait_for_target_count(kFailed, 1, 40s));
  cluster->start_node("storage-1");
  CO_ASSERT_TRUE(co_await wait_for_target_count(kUp, 4));
  CO_ASSERT_EQ(get_targets("storage-1").size(), 1);
  EXPECT_GT(get_targets("storage-1")[0].reconcile_sequence, old_target.reconcile_sequence);
}

SIMULATION_TEST_F(StorageMembership, HalfConnectedServerFailsAndReturns) {
  CO_ASSERT_OK(co_await start_cluster());
  for (const bool is_input_blocked : {true, false}) {
    const uint64_t old_sequence = get_targets("storage-2")[0].reconcile_sequence;
    simulator.get_network().block(is_input_blocked ? "*" : "storage-2", is_input_blocked ? "storage-2" : "*");
    CO_ASSERT_TRUE(co_await wait_for_target_count(kFailed, 1, 90s));
    simulator.get_network().heal();
    CO_ASSERT_TRUE(co_await wait_for_target_count(kUp, 4));
    EXPECT_GT(get_targets("storage-2")[0].reconcile_sequence, old_sequence);
  }
}

SIMULATION_TEST_F(StorageMembership, RootFailoversNeitherMarkLiveTargetsNorPostponeAFailure) {
  CO_ASSERT_OK(co_await start_cluster());
  const uint64_t live_target_epoch = get_targets("storage-0")[0].epoch;
  cluster->get_host("storage-3").kill();
  for (int round = 0; round < 6; ++round) {
    co_await sleep_for(25s);
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(kRootShard));
    cluster->get_host(leader_name).kill();
    co_await sleep_for(3s);
    cluster->start_node(leader_name);
  }
  CO_ASSERT_OK(co_await cluster->get_connection().refresh_map());
  EXPECT_EQ(get_targets("storage-3")[0].state, kFailed);
  EXPECT_EQ(get_targets("storage-0")[0].epoch, live_target_epoch);
}

SIMULATION_TEST_F(StorageMembership, MassOutageExtendsTheFailureDelay) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 8, .meta = {.root = {.failure_delay = 10s}}}));
  for (int index = 0; index < 4; ++index) cluster->get_host(fmt::format("storage-{}", index)).crash();
  co_await sleep_for(100s);
  EXPECT_EQ(count_targets(kDown), 4);
  EXPECT_TRUE((co_await call_root(GetClusterStatusRequest{}))->is_mass_outage);
  EXPECT_TRUE(co_await wait_for_target_count(kFailed, 4, 60s));
}

SIMULATION_TEST_F(StorageMembership, EmptyOrOmittedDiskFailsItsTargetAtOnce) {
  CO_ASSERT_OK(co_await start_cluster({.targets_per_server = 3}));
  cluster->get_host("storage-0").kill();
  cluster->get_host("storage-0").get_disk().wipe("/data/target-1");
  cluster->get_storage_options("storage-0").targets.pop_back();
  cluster->start_node("storage-0");
  CO_ASSERT_TRUE(co_await wait_for_target_count(kFailed, 2, 5s));
  CO_ASSERT_TRUE(co_await wait_for_target_count(kUp, 11));
  EXPECT_EQ(get_targets("storage-0").size(), 4);
}

SIMULATION_TEST_F(StorageMembership, DisksInAnyOrderStayUpAndAnUnreadableOneGetsTheFailureDelay) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 1, .targets_per_server = 4}));
  SimulatedHost& host = cluster->get_host("storage-0");
  const auto get_directory = [](uint64_t index) { return fmt::format("/data/target-{}", index % 4); };
  for (uint64_t round = 0; round < 12; ++round) {
    host.crash();
    for (uint64_t index = 1; index < 4; ++index) {
      host.get_disk().swap_directories(get_directory(index),
                                       get_directory(get_runtime().get_random()() % (index + 1)));
    }
    host.get_disk().set_conditions({.latency = {100ms, 100ms}}, get_directory(round));
    host.get_disk().set_conditions({.read_error_probability = 1}, get_directory(round + 1));
    cluster->get_storage_options("storage-0").thread_count = 1 + round % 3;
    cluster->start_node("storage-0");
    CO_ASSERT_TRUE(!co_await wait_until([&] { return count_targets(kFailed) > 0; }, 20s));
    EXPECT_EQ(count_targets(kUp), 3);
    for (const uint64_t index : {round, round + 1}) host.get_disk().clear_conditions(get_directory(index));
    CO_ASSERT_TRUE(co_await wait_for_target_count(kUp, 4));
  }
  EXPECT_EQ(get_map().targets.size(), 4);
}

SIMULATION_TEST_F(StorageMembership, ReplacedDiskFailsOnlyOnceTheOtherDisksAreOpen) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 1, .targets_per_server = 2}));
  SimulatedHost& host = cluster->get_host("storage-0");
  host.crash();
  host.get_disk().swap_directories("/data/target-0", "/data/target-1");
  host.get_disk().wipe("/data/target-0");
  host.get_disk().set_conditions({.read_error_probability = 1}, "/data/target-1");
  cluster->start_node("storage-0");
  EXPECT_FALSE(co_await wait_until([&] { return count_targets(kFailed) > 0; }, 20s));
  host.get_disk().clear_conditions("/data/target-1");
  EXPECT_TRUE(co_await wait_for_target_count(kUp, 2, 10s));
  EXPECT_EQ(count_targets(kFailed), 1);
}

SIMULATION_TEST_F(StorageMembership, RootGroupRecordsTheDamageOfAnUnwritableDiskBeforeItIsReported) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1, .storage_count = 1}));
  ClusterConnection& connection = cluster->get_connection();
  const TargetId id = get_targets("storage-0")[0].id;
  SimulatedHost& host = cluster->get_host("storage-0");
  const std::string contents(100'000, 'x');
  // Garbage collection leaves the ids of the change log alone.
  const PutBlobRequest put{.blob_id = get_first_change_log_blob_id(ShardId{1}),
                           .checksum = compute_checksum(contents),
                           .data = Bytes::copy_from(contents)};
  CO_ASSERT_OK(co_await connection.call_target(id, put));
  // A restart seals the segment. Recovery verifies only the blobs of unsealed segments.
  host.kill();
  cluster->start_node("storage-0");
  co_await sleep_for(2s);
  for (const auto& [path, file] : host.get_disk().take_snapshot("/data").files) {
    if (path.ends_with(".segment")) host.get_disk().corrupt_byte(path, 99'000);
  }
  host.get_disk().set_conditions({.write_error_probability = 1});
  const ReadBlobRequest read{.blob_id = put.blob_id, .expected_checksum = put.checksum, .length = 100'000};
  cluster->get_host("meta-0").pause();
  EXPECT_ERROR(co_await connection.call_target(id, read), ErrorCode::kIo);
  cluster->get_host("meta-0").resume();
  EXPECT_ERROR(co_await connection.call_target(id, read), ErrorCode::kCorrupt);
  for (const char* name : {"meta-0", "storage-0"}) cluster->get_host(name).crash();
  host.get_disk().set_conditions({});
  for (const char* name : {"storage-0", "meta-0"}) cluster->start_node(name);
  co_await sleep_for(10s);
  const CheckBlobsRequest check{std::vector(1, put.blob_id)};
  CO_ASSERT_ASSIGN(const CheckBlobsReply reply, co_await connection.call_target(id, check));
  EXPECT_EQ(reply.missing_blob_ids, check.blob_ids);
  CO_ASSERT_ASSIGN(const ListBlobsReply list,
                   co_await connection.call_target(id, ListBlobsRequest{.first_blob_id = put.blob_id}));
  CO_ASSERT_TRUE(!list.blobs.empty());
  EXPECT_TRUE(list.blobs.front().is_damaged);
}

SIMULATION_TEST_F(StorageMembership, ServerRunsWithoutAnUnreadableDisk) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 1, .targets_per_server = 5}));
  cluster->get_host("storage-0").kill();
  cluster->get_host("storage-0").get_disk().set_conditions({.read_error_probability = 1}, "/data/target-4");
  cluster->start_node("storage-0");
  CO_ASSERT_TRUE(co_await wait_for_target_count(kFailed, 1, 90s));
  EXPECT_EQ(count_targets(kUp), 4);
}

SIMULATION_TEST_F(StorageMembership, HungDiskTakesOnlyItsTargetDown) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 1, .targets_per_server = 5}));
  cluster->get_host("storage-0").get_disk().set_conditions({.latency = {1h, 1h}}, "/data/target-4");
  CO_ASSERT_ASSIGN(const auto status, co_await call_root(GetClusterStatusRequest{}));
  const TargetId id = std::ranges::find(status.targets, "/data/target-4", &TargetReport::directory)->id;
  const PutBlobRequest request{.blob_id = make_blob_id(make_grant_id(ShardId{1}, 1), 0),
                               .checksum = compute_checksum("x"),
                               .data = Bytes::copy_from("x")};
  EXPECT_ERROR(co_await cluster->get_connection().call_target(id, request), ErrorCode::kTimeout);
  CO_ASSERT_TRUE(co_await wait_for_target_count(kDown, 1, 60s));
  EXPECT_EQ(get_map().find_target(id)->state, kDown);
}

SIMULATION_TEST_F(StorageMembership, RunningServerStaysFailedUntilRestartOrEnable) {
  CO_ASSERT_OK(co_await start_cluster());
  for (const char* name : {"storage-0", "storage-1"})
    CO_ASSERT_OK(co_await call_root(ChangeServerRequest{name, ServerAction::kFail}));
  co_await sleep_for(30s);
  EXPECT_EQ(count_targets(kFailed), 2);
  CO_ASSERT_OK(co_await call_root(ChangeServerRequest{"storage-0", ServerAction::kEnable}));
  cluster->get_host("storage-1").kill();
  cluster->start_node("storage-1");
  EXPECT_TRUE(co_await wait_for_target_count(kUp, 4));
}

SIMULATION_TEST_F(StorageMembership, PausedServerThatWasFailedReturnsWhenResumed) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_host("storage-0").pause();
  CO_ASSERT_OK(co_await call_root(ChangeServerRequest{"storage-0", ServerAction::kFail}));
  CO_ASSERT_TRUE(co_await wait_for_target_count(kFailed, 1));
  cluster->get_host("storage-0").resume();
  EXPECT_TRUE(co_await wait_for_target_count(kUp, 4));
}

SIMULATION_TEST_F(StorageMembership, DrainSurvivesRestart) {
  CO_ASSERT_OK(co_await start_cluster());
  EXPECT_ERROR(co_await call_root(ChangeServerRequest{"storage-9"}), ErrorCode::kNotFound);
  CO_ASSERT_OK(co_await call_root(ChangeServerRequest{"storage-0", ServerAction::kDrain}));
  cluster->get_host("storage-0").kill();
  cluster->start_node("storage-0");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_TRUE(get_targets("storage-0")[0].is_draining);
  EXPECT_EQ(count_usable_domains(get_map()), 3);
}

SIMULATION_TEST_F(StorageMembership, RefreshedStatusShowsAKilledServerAtOnce) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_host("storage-0").kill();
  CO_ASSERT_ASSIGN(const auto status, co_await call_root(GetClusterStatusRequest{.should_refresh = true}));
  for (const TargetReport& report : status.targets)
    EXPECT_EQ(report.is_reachable, get_server_name(status.map, report.id) != "storage-0");
}

SIMULATION_TEST_F(StorageMembership, RefreshedStatusShowsARebootedServerAtOnce) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 1}));
  cluster->get_host("storage-0").crash();
  cluster->start_node("storage-0");
  co_await sleep_for(300ms);
  CO_ASSERT_ASSIGN(const auto status, co_await call_root(GetClusterStatusRequest{.should_refresh = true}));
  EXPECT_TRUE(status.targets[0].is_reachable);
}

SIMULATION_TEST_F(StorageMembership, ScrubRequestReachesEveryTarget) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_ASSIGN(const StartScrubReply reply, co_await call_root(StartScrubRequest{}));
  EXPECT_EQ(reply.scrub_sequence, 1);
  co_await sleep_for(10s);
  CO_ASSERT_ASSIGN(const auto status, co_await call_root(GetClusterStatusRequest{}));
  for (const TargetReport& report : status.targets) EXPECT_EQ(report.status.completed_scrub_sequence, 1);
}

SIMULATION_TEST_F(StorageMembership, RefusesACopiedNameOrDiskAndAChangedDomain) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_storage_options("storage-copy").node.name = "storage-0";
  EXPECT_ERROR(co_await run_node_until_exit("storage-copy"), ErrorCode::kAlreadyExists);
  cluster->get_host("storage-clone")
      .get_disk()
      .restore_snapshot(cluster->get_host("storage-0").get_disk().take_snapshot());
  EXPECT_ERROR(co_await run_node_until_exit("storage-clone"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(count_targets(kUp), 4);
  cluster->get_host("storage-1").kill();
  cluster->get_storage_options("storage-1").failure_domain = "rack-7";
  EXPECT_ERROR(co_await run_node_until_exit("storage-1"), ErrorCode::kRefused);
}

SIMULATION_TEST_F(StorageMembership, ServerWithAWrongSecretExits) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_storage_options("storage-4").node.cluster_secret.secret[0] ^= 1;
  EXPECT_ERROR(co_await run_node_until_exit("storage-4"), ErrorCode::kUnauthenticated);
}

SIMULATION_TEST_F(StorageMembership, ServerWithOnlyCorruptTargetsExitsWithTheCause) {
  CO_ASSERT_OK(co_await start_cluster({.targets_per_server = 2}));
  SimulatedHost& host = cluster->get_host("storage-0");
  host.kill();
  for (const TargetOptions& target : cluster->get_storage_options("storage-0").targets) {
    // The superblock has two copies of 512 bytes.
    for (const uint64_t offset : {0, 512})
      host.get_disk().corrupt_byte(target.directory + "/superblock", offset);
  }
  const Status status = co_await run_node_until_exit("storage-0");
  CO_ASSERT_TRUE(!status);
  EXPECT_ERROR(status, ErrorCode::kCorrupt);
  const std::string& message = status.error().message;
  EXPECT_TRUE(message.starts_with("none of the 2 targets can be opened")) << message;
  EXPECT_TRUE(message.ends_with("superblock is damaged")) << message;
}

SIMULATION_TEST_F(StorageMembership, IdleDiskThatHangsGoesDown) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_host("storage-0").get_disk().set_conditions({.latency = {1h, 1h}});
  EXPECT_TRUE(co_await wait_for_target_count(kDown, 1, 90s));
}

SIMULATION_TEST_F(StorageMembership, ServerDoesNotCountAsRunningWithoutADiskThatItIsStillOpening) {
  CO_ASSERT_OK(co_await start_cluster({.storage_count = 1}));
  cluster->get_host("storage-0").kill();
  cluster->get_host("storage-0").get_disk().set_conditions({.latency = {20s, 20s}});
  cluster->start_node("storage-0");
  co_await sleep_for(20s);
  CO_ASSERT_ASSIGN(const auto status,
                   co_await cluster->get_connection().call_shard(kRootShard, GetClusterStatusRequest{}));
  EXPECT_FALSE(status.targets.at(0).is_server_reachable);
}

}  // namespace
}  // namespace ridge
