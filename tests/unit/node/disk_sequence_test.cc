#include "node/disk_sequence.h"

#include "cluster_fixture.h"
#include "node/meta_directory.h"

namespace ridge {
namespace {

std::vector<uint32_t> select_witness_ids(const ClusterMap& map) {
  std::vector<uint32_t> ids;
  for (const WitnessAddress& witness : select_witnesses(map)) ids.push_back(to_integer(witness.target_id));
  return ids;
}

TEST(Witnesses, AreUsableTargetsOfDifferentServersAndDomains) {
  // Four domains with three servers of two targets.
  ClusterMap map;
  for (uint32_t index = 0; index < 24; ++index) {
    map.targets.push_back({.id = TargetId{index + 1},
                           .server_id = ServerId{index / 2 + 1},
                           .domain_id = DomainId{index / 6 + 1}});
  }
  EXPECT_THAT(select_witness_ids(map), testing::ElementsAre(1, 7, 13, 19, 3, 9, 15, 21, 5));
  map.targets[0].state = TargetState::kFailed;
  map.targets[6].state = TargetState::kDown;
  map.targets[12].is_draining = map.targets[13].is_draining = true;
  EXPECT_THAT(select_witness_ids(map), testing::ElementsAre(2, 7, 15, 19, 3, 9, 17, 21, 5));
}

TEST(Witnesses, IncludeFailedTargetsOnlyWhileNoneIsUp) {
  ClusterMap map;
  for (uint32_t id = 1; id <= 4; ++id)
    map.targets.push_back({.id = TargetId{id}, .server_id = ServerId{id}, .state = TargetState::kFailed});
  map.targets[0].is_declared_lost = true;
  map.targets[3].state = TargetState::kUp;
  EXPECT_THAT(select_witness_ids(map), testing::ElementsAre(4));
  map.targets[3].state = TargetState::kDown;
  EXPECT_THAT(select_witness_ids(map), testing::ElementsAre(4, 2, 3));
}

struct PowerCut : ClusterFixture {
  Task<Status> start_five_nodes() {
    RIDGE_CO_TRY(co_await start_cluster({.meta_count = 5, .thread_count = 1, .shard_count = 1}));
    co_await sleep_for(3s);
    co_return {};
  }

  void crash_nodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster->get_host(name).crash();
  }

  void cut_power() {
    crash_nodes(cluster->get_meta_names());
    crash_nodes(cluster->get_storage_names());
  }

  // Starts all nodes but meta-4, and returns whether the root group then has the change of pause_resync().
  Task<Result<bool>> restart_and_read() {
    for (const std::string& name : cluster->get_storage_names()) cluster->start_node(name);
    for (const char* name : {"meta-0", "meta-1", "meta-2", "meta-3"}) cluster->start_node(name);
    ConnectionOptions options = cluster->get_connection_options();
    options.connect_timeout = 90s;
    RIDGE_CO_ASSIGN(const auto connection, co_await ClusterConnection::connect(options));
    co_return connection->get_settings().is_resync_paused;
  }

  Task<Result<SetResyncPausedRequest::Reply>> pause_resync() {
    co_return co_await call_root(SetResyncPausedRequest{true});
  }

  Task<> expect_service() {
    CO_ASSERT_ASSIGN(const bool has_change, co_await restart_and_read());
    EXPECT_TRUE(has_change);
  }

  // Only meta-4 keeps the change of pause_resync(): meta-1 and meta-2 return to `images`.
  Task<> lose_change_on_two_disks(std::array<DiskSnapshot, 2> images) {
    crash_nodes({"meta-0", "meta-3"});
    CO_ASSERT_OK(co_await pause_resync());
    co_await sleep_for(15s);
    cut_power();
    cluster->get_host("meta-2").get_disk().restore_snapshot(images[0]);
    cluster->get_host("meta-1").get_disk().restore_snapshot(images[1]);
  }

  std::array<DiskSnapshot, 2> copy_two_disks() {
    return {cluster->get_host("meta-2").get_disk().take_snapshot(),
            cluster->get_host("meta-1").get_disk().take_snapshot()};
  }

  // The logs of meta-1 and meta-2 keep working.
  Task<> expect_wait_after_sequence_fault(DiskConditions conditions) {
    CO_ASSERT_OK(co_await start_five_nodes());
    const auto set_conditions = [this](DiskConditions sequence_conditions) {
      for (const char* name : {"meta-2", "meta-1"}) {
        const MetaNodeOptions& options = cluster->get_meta_options(name);
        SimulatedDisk& disk = cluster->get_host(name).get_disk();
        disk.set_conditions(sequence_conditions, get_thread_directory(options, 0));
        disk.set_conditions({}, get_log_directory(options, 0));
        disk.set_conditions({}, get_store_directory(options, 0));
      }
    };
    set_conditions(conditions);
    co_await sleep_for(3s);
    co_await lose_change_on_two_disks(copy_two_disks());
    set_conditions({});
    co_await expect_wait_for_fifth_node();
  }

  Task<> expect_wait_for_fifth_node() {
    EXPECT_FALSE(co_await restart_and_read());
    cluster->start_node("meta-4");
    co_await expect_service();
  }
};

SIMULATION_TEST_F(PowerCut, StorageServersLosePowerLongBeforeTheMetadataNodes) {
  CO_ASSERT_OK(co_await start_five_nodes());
  crash_nodes(cluster->get_storage_names());
  CO_ASSERT_TRUE(co_await wait_for_target_count(TargetState::kFailed, 4, 30min));
  CO_ASSERT_OK(co_await pause_resync());
  co_await sleep_for(5s);
  cut_power();
  co_await expect_service();
}

SIMULATION_TEST_F(PowerCut, OldLogsBesideCurrentSequenceFilesAreNotConfirmed) {
  CO_ASSERT_OK(co_await start_five_nodes());
  crash_nodes({"meta-2", "meta-3"});
  std::vector<std::pair<SimulatedDisk*, DiskSnapshot>> images;
  for (const char* name : {"meta-0", "meta-1"}) {
    SimulatedDisk& disk = cluster->get_host(name).get_disk();
    images.emplace_back(&disk, disk.take_snapshot(get_log_directory(cluster->get_meta_options(name), 0)));
    images.emplace_back(&disk, disk.take_snapshot(get_store_directory(cluster->get_meta_options(name), 0)));
  }
  CO_ASSERT_OK(co_await pause_resync());
  co_await sleep_for(3s);
  cut_power();
  for (const auto& [disk, image] : images) disk->restore_snapshot(image);
  co_await expect_wait_for_fifth_node();
}

SIMULATION_TEST_F(PowerCut, CopiesFromWhileSequenceWritesFailAreNotConfirmed) {
  co_await expect_wait_after_sequence_fault({.write_error_probability = 1});
}

SIMULATION_TEST_F(PowerCut, CopiesFromWhileSequenceWritesHangAreNotConfirmed) {
  co_await expect_wait_after_sequence_fault({.latency = {1h, 1h}});
}

SIMULATION_TEST_F(PowerCut, FormerWitnessesThatReturnDoNotConfirmOldCopies) {
  CO_ASSERT_OK(
      co_await start_cluster({.meta_count = 5, .storage_count = 6, .thread_count = 1, .shard_count = 1}));
  co_await sleep_for(3s);
  const std::vector<std::string> former_names{"storage-0", "storage-1", "storage-2", "storage-3"};
  const auto change_links = [](auto change_link, const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      for (const char* meta_name : {"meta-2", "meta-1"})
        (get_simulator().get_network().*change_link)(meta_name, name);
    }
  };
  change_links(&SimulatedNetwork::block, former_names);
  const std::array images = copy_two_disks();
  for (const std::string& name : former_names)
    CO_ASSERT_OK(co_await call_root(ChangeServerRequest{name, ServerAction::kFail}));
  co_await sleep_for(10s);
  for (const std::string& name : former_names) get_simulator().get_network().reset_connections(name);
  change_links(&SimulatedNetwork::unblock, former_names);
  co_await sleep_for(15s);
  CO_ASSERT_EQ(count_targets(TargetState::kFailed), 4);
  co_await lose_change_on_two_disks(images);
  change_links(&SimulatedNetwork::block, {"storage-4", "storage-5"});
  co_await expect_wait_for_fifth_node();
}

SIMULATION_TEST_F(PowerCut, LastFailedServerRefutesOldCopiesIfItRanSince) {
  CO_ASSERT_OK(
      co_await start_cluster({.meta_count = 5, .storage_count = 3, .thread_count = 1, .shard_count = 1}));
  int failed_count = 0;
  for (const std::string& name : cluster->get_storage_names()) {
    co_await sleep_for(3s);
    crash_nodes({name});
    CO_ASSERT_TRUE(co_await wait_for_target_count(TargetState::kFailed, ++failed_count, 30min));
  }
  co_await sleep_for(3s);
  const std::array images = copy_two_disks();
  crash_nodes({"meta-0", "meta-3"});  // Otherwise they would need the answers of storage-0 and storage-1.
  for (const std::string& name : cluster->get_storage_names()) cluster->start_node(name);
  co_await sleep_for(10s);
  co_await lose_change_on_two_disks(images);
  for (const char* name : {"storage-0", "storage-1"}) {
    for (const std::string& meta_name : cluster->get_meta_names())
      get_simulator().get_network().block(meta_name, name);
  }
  co_await expect_wait_for_fifth_node();
}

SIMULATION_TEST_F(PowerCut, DamagedSequenceFileIsNotConfirmed) {
  CO_ASSERT_OK(co_await start_five_nodes());
  CO_ASSERT_OK(co_await pause_resync());
  cut_power();
  cluster->get_host("meta-0").get_disk().corrupt_byte(
      get_thread_directory(cluster->get_meta_options("meta-0"), 0) + "/disk-sequence", 5);
  co_await expect_wait_for_fifth_node();
}

}  // namespace
}  // namespace ridge
