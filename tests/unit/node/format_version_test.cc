#include "admin/upgrade.h"
#include "backup/create.h"
#include "backup/verification.h"
#include "cluster_fixture.h"

namespace ridge {
namespace {

using testing::ElementsAre;

struct FormatVersion : ClusterFixture {
  Task<Status> start_old_cluster() {
    return start_cluster({.storage_count = 2, .client_format_version = next_version});
  }

  void install_program(const std::string& name, uint32_t max_format_version) {
    cluster->get_host(name).kill();
    cluster->get_node_options(name).transport.max_format_version = max_format_version;
  }

  Task<> upgrade_nodes(std::vector<std::string> names) {
    for (const std::string& name : names) {
      install_program(name, next_version);
      cluster->start_node(name);
      co_await sleep_for(5s);
    }
  }

  Task<> upgrade_all_nodes() {
    return upgrade_nodes({"storage-0", "storage-1", "meta-0", "meta-1", "meta-2"});
  }

  Task<Result<uint32_t>> finalize(bool should_disconnect_clients = false) {
    return finalize_upgrade(cluster->get_connection(), should_disconnect_clients, next_version);
  }

  const uint32_t next_version = kMaxFormatVersion + 1;
};

SIMULATION_TEST_F(FormatVersion, RisesOnCommandAfterTheLastNodeAndThenExcludesOlderPrograms) {
  CO_ASSERT_OK(co_await start_old_cluster());
  co_await upgrade_nodes({"storage-0", "storage-1", "meta-0", "meta-1"});
  EXPECT_ERROR(co_await finalize(true), ErrorCode::kRefused);
  co_await upgrade_nodes({"meta-2"});
  EXPECT_EQ(get_map().format_version, kMaxFormatVersion);
  CO_ASSERT_OK(co_await finalize());
  co_await sleep_for(1s);
  for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).kill();
  for (const char* name : {"meta-1", "storage-1"}) {
    install_program(name, kMaxFormatVersion);
    const Status status = co_await run_node_until_exit(name);
    CO_ASSERT_TRUE(status.has_error_code(ErrorCode::kProtocol));
    EXPECT_THAT(status.error().message, testing::HasSubstr("/data"));
  }
  EXPECT_EQ(get_map().format_version, next_version);
}

SIMULATION_TEST_F(FormatVersion, RunningClusterRefusesAnOlderNode) {
  CO_ASSERT_OK(co_await start_old_cluster());
  co_await upgrade_all_nodes();
  CO_ASSERT_OK(co_await finalize());
  for (const char* name : {"meta-1", "storage-1"}) {
    install_program(name, kMaxFormatVersion);
    EXPECT_ERROR(co_await run_node_until_exit(name), ErrorCode::kProtocol);
    // An empty directory has no format version, so only the cluster can refuse the node.
    cluster->wipe_node(name);
    const Status status = co_await run_node_until_exit(name);
    CO_ASSERT_TRUE(status.has_error_code(ErrorCode::kProtocol));
    EXPECT_THAT(status.error().message, testing::HasSubstr("the cluster"));
  }
  EXPECT_EQ(get_map().format_version, next_version);
}

SIMULATION_TEST_F(FormatVersion, WaitsForAServerThatIsDownUntilItIsFailed) {
  CO_ASSERT_OK(co_await start_old_cluster());
  cluster->get_host("storage-1").kill();
  co_await upgrade_nodes({"storage-0", "meta-0", "meta-1", "meta-2"});
  CO_ASSERT_ASSIGN(const UpgradeStatus status, co_await get_upgrade_status(cluster->get_connection()));
  EXPECT_THAT(status.older_nodes, ElementsAre("storage-1"));
  EXPECT_ERROR(co_await finalize(), ErrorCode::kRefused);
  CO_ASSERT_OK(co_await call_root(ChangeServerRequest{"storage-1", ServerAction::kFail}));
  CO_ASSERT_OK(co_await finalize());
  EXPECT_ERROR(co_await run_node_until_exit("storage-1"), ErrorCode::kProtocol);
}

SIMULATION_TEST_F(FormatVersion, WaitsForAnOlderClientUnlessItIsToBeDisconnected) {
  CO_ASSERT_OK(co_await start_old_cluster());
  ConnectionOptions options = cluster->get_connection_options({.role = Role::kAdmin, .name = "job"});
  options.transport.max_format_version = kMaxFormatVersion;
  CO_ASSERT_ASSIGN(const auto old_client, co_await ClusterConnection::connect(options));
  co_await upgrade_all_nodes();
  CO_ASSERT_ASSIGN(const UpgradeStatus status, co_await get_upgrade_status(*old_client));
  EXPECT_THAT(status.older_clients, ElementsAre("job@test"));
  EXPECT_ERROR(co_await finalize(), ErrorCode::kRefused);
  EXPECT_ERROR(co_await finalize_upgrade(*old_client, true), ErrorCode::kProtocol);
  CO_ASSERT_OK(co_await old_client->refresh_map());
  CO_ASSERT_OK(co_await finalize(true));
  co_await sleep_for(1s);
  EXPECT_ERROR(co_await old_client->refresh_map(), ErrorCode::kProtocol);
  EXPECT_ERROR(co_await ClusterConnection::connect(options), ErrorCode::kProtocol);
}

SIMULATION_TEST_F(FormatVersion, OlderProgramReadsOnlyABackupFromBeforeTheFinalization) {
  CO_ASSERT_OK(co_await start_old_cluster());
  co_await upgrade_all_nodes();
  CO_ASSERT_OK(co_await create_backup(cluster->get_connection(), "/before"));
  CO_ASSERT_OK(co_await finalize());
  EXPECT_OK(co_await verify_backup("/before"));
  // The check at the end of a backup runs with the version of this test program.
  EXPECT_ERROR(co_await create_backup(cluster->get_connection(), "/after"), ErrorCode::kProtocol);
}

}  // namespace
}  // namespace ridge
