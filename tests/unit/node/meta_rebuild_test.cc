#include "cluster_fixture.h"
#include "node/meta_directory.h"

namespace ridge {
namespace {

struct MetaRebuild : ClusterFixture {
  void crash_meta_nodes() {
    for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).crash();
  }

  void start_meta_nodes() {
    for (const std::string& name : cluster->get_meta_names()) cluster->start_node(name);
  }

  void corrupt_store(const std::string& name) {
    const std::string directory = get_store_directory(cluster->get_meta_options(name), 0);
    cluster->get_host(name).get_disk().corrupt_byte(directory + "/contents", 10);
  }

  bool has_damaged_store(const std::string& name) {
    const auto names = cluster->get_host(name).get_disk().list_names(
        get_thread_directory(cluster->get_meta_options(name), 0) + "/damaged-store");
    return names && !names->empty();
  }

  Task<> expect_recovery() {
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
    CO_ASSERT_ASSIGN(const auto connection,
                     co_await ClusterConnection::connect(cluster->get_connection_options()));
    EXPECT_TRUE(connection->get_settings().is_resync_paused);
    EXPECT_TRUE(co_await wait_until([&] { return !has_damaged_store("meta-0"); }));
  }
};

SIMULATION_TEST_F(MetaRebuild, DamagedStoreSurvivesFullRestartsDuringItsRebuild) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  for (Duration uptime = 500us; uptime < 3s; uptime = uptime * 3 / 2) {
    crash_meta_nodes();
    corrupt_store("meta-0");
    start_meta_nodes();
    co_await sleep_for(uptime);
    crash_meta_nodes();
    start_meta_nodes();
    co_await expect_recovery();
  }
}

SIMULATION_TEST_F(MetaRebuild, LogBesideADamagedStoreSuppliesTheEntryThatAnOldDiskLost) {
  CO_ASSERT_OK(co_await start_cluster());
  SimulatedDisk& disk = cluster->get_host("meta-1").get_disk();
  const DiskSnapshot old_disk = disk.take_snapshot();
  cluster->get_host("meta-2").crash();
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  crash_meta_nodes();
  corrupt_store("meta-0");
  disk.restore_snapshot(old_disk);
  start_meta_nodes();
  co_await expect_recovery();
}

SIMULATION_TEST_F(MetaRebuild, FirstNodeRebuildsItsStoreFromNodesThatJoinedLater) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1}));
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  for (const char* name : {"meta-1", "meta-2"}) cluster->start_node(name);
  co_await sleep_for(20s);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  cluster->get_host("meta-0").crash();
  corrupt_store("meta-0");
  cluster->start_node("meta-0");
  co_await expect_recovery();
}

SIMULATION_TEST_F(MetaRebuild, DamagedStoresStayAndServeNothingWithoutAnIntactOne) {
  CO_ASSERT_OK(co_await start_cluster());
  crash_meta_nodes();
  for (const std::string& name : cluster->get_meta_names()) corrupt_store(name);
  start_meta_nodes();
  co_await sleep_for(1min);
  EXPECT_FALSE(co_await call_root(GetClusterStatusRequest{}));
  for (const std::string& name : cluster->get_meta_names()) EXPECT_TRUE(has_damaged_store(name));
}

}  // namespace
}  // namespace ridge
