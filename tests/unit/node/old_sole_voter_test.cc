// The first metadata node returns with a disk from before the cluster grew.

#include "client/client.h"
#include "support/restored_cluster.h"
#include "unit/node/cluster_fixture.h"

namespace ridge {
namespace {

struct OldSoleVoter : ClusterFixture {
  Task<Result<std::unique_ptr<Client>>> connect_client() {
    return Client::connect({.connection = cluster->get_connection_options()});
  }

  // While the old disk leads, its root group refuses the other nodes. Their supervisors start them again.
  Task<> restart_refused_nodes() {
    for (int round = 0; round < 20; ++round) {
      co_await sleep_for(5s);
      for (const std::string& name : cluster->get_meta_names()) {
        if (cluster->take_exit_error(name)) cluster->start_node(name);
      }
    }
  }

  // The files are too large to be stored in the metadata.
  static Task<Status> put_files(Client& client, char letter) {
    for (int index = 0; index < 8; ++index) {
      const std::string path = fmt::format("/{}{}", letter, index);
      RIDGE_CO_TRY(co_await client.put_file({}, path, Bytes::take_string(std::string(200'000, letter))));
    }
    co_return {};
  }

  Task<> expect_files(char letter) {
    CO_ASSERT_ASSIGN(const auto client, co_await connect_client());
    for (int index = 0; index < 8; ++index) {
      CO_ASSERT_ASSIGN(const FileContents file,
                       co_await client->get_file({}, fmt::format("/{}{}", letter, index)));
      EXPECT_TRUE(file.data.to_string() == std::string(200'000, letter));
    }
  }

  Task<Status> connect_and_put_files(char letter) {
    RIDGE_CO_ASSIGN(const auto client, co_await connect_client());
    co_return co_await put_files(*client, letter);
  }

  // No `meta` list has the new nodes, and the old disk runs without them for minutes after a power cut.
  // With `has_uninformed_server`, storage-0 is down during the growth, and returns before the other servers.
  Task<> serve_from_old_disk(bool has_open_grant, bool has_uninformed_server = false) {
    CO_ASSERT_OK(co_await start_cluster({.meta_count = 1, .has_trash = true}));
    CO_ASSERT_ASSIGN(auto client, co_await connect_client());
    if (has_open_grant) CO_ASSERT_OK(co_await put_files(*client, 'a'));
    SimulatedHost& host = cluster->get_host("meta-0");
    const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
    if (has_uninformed_server) cluster->get_host("storage-0").crash();
    for (const char* name : {"meta-1", "meta-2"}) cluster->start_node(name);
    CO_ASSERT_OK(co_await put_files(*client, 'b'));
    co_await sleep_for(20s);
    if (!has_uninformed_server) CO_ASSERT_OK(co_await cluster->wait_until_ready());
    client.reset();

    for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).crash();
    for (const std::string& name : cluster->get_storage_names()) cluster->get_host(name).crash();
    host.get_disk().restore_snapshot(old_disk);
    if (has_uninformed_server) {
      for (const char* name : {"meta-0", "storage-0"}) cluster->start_node(name);
      co_await sleep_for(2min);
    }
    for (const std::string& name : cluster->get_storage_names()) cluster->start_node(name);
    if (has_uninformed_server) co_await sleep_for(1min);
    for (const char letter : {'c', 'd'}) {
      host.crash();
      cluster->start_node("meta-0");
      EXPECT_FALSE(co_await connect_and_put_files(letter));
      co_await sleep_for(1min);
    }
    for (const std::string& name : cluster->get_meta_names()) cluster->start_node(name);
    co_await restart_refused_nodes();
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
    co_await expect_files('b');
  }

  // Makes meta-0 the sole voter of each group, and saves the files 'a'. The other two nodes are down.
  Task<> override_groups() {
    CO_ASSERT_OK(co_await start_cluster({.thread_count = 1, .has_trash = true}));
    for (const char* name : {"meta-1", "meta-2"}) cluster->get_host(name).crash();
    co_await sleep_for(3s);
    for (uint32_t id = 0; id <= get_map().get_shard_count(); ++id)
      CO_ASSERT_OK(co_await force_sole_voter(*cluster, "meta-0", ShardId{id}));
    CO_ASSERT_ASSIGN(const auto client, co_await connect_client());
    CO_ASSERT_OK(co_await put_files(*client, 'a'));
  }

  // `old_disk_lead` is the time from the start of meta-0 to that of the other nodes.
  Task<> restart_with_old_disk(uint32_t meta_count, bool is_growth_configured, Duration old_disk_lead) {
    CO_ASSERT_OK(co_await start_cluster({.meta_count = 1, .has_trash = true}));
    SimulatedHost& host = cluster->get_host("meta-0");
    const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
    std::vector<Address> addresses = cluster->get_node_options("meta-0").meta_addresses;
    for (uint32_t index = 1; index < meta_count; ++index) {
      const std::string name = fmt::format("meta-{}", index);
      cluster->start_node(name);
      addresses.push_back(cluster->get_node_options(name).address);
    }
    co_await sleep_for(20s);
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
    CO_ASSERT_ASSIGN(auto client, co_await connect_client());
    for (int index = 0; index < 8; ++index)
      CO_ASSERT_OK(co_await client->put_file({}, fmt::format("/{}", index), Bytes::copy_from("saved")));
    client.reset();

    const std::vector<std::string> names = cluster->get_meta_names();
    for (const std::string& name : names) {
      cluster->get_host(name).crash();
      if (is_growth_configured) cluster->get_node_options(name).meta_addresses = addresses;
    }
    host.get_disk().restore_snapshot(old_disk);
    cluster->start_node("meta-0");
    co_await sleep_for(old_disk_lead);
    for (const std::string& name : names) cluster->start_node(name);
    if (is_growth_configured)
      co_await sleep_for(100s);
    else
      co_await restart_refused_nodes();
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
    CO_ASSERT_ASSIGN(client, co_await connect_client());
    for (int index = 0; index < 8; ++index) {
      CO_ASSERT_ASSIGN(const FileContents file, co_await client->get_file({}, fmt::format("/{}", index)));
      EXPECT_EQ(file.data.to_string(), "saved");
    }
  }
};

SIMULATION_TEST_F(OldSoleVoter, WaitsForTheConfiguredNodes) { co_await restart_with_old_disk(3, true, 5min); }

SIMULATION_TEST_F(OldSoleVoter, LeavesGroupsThatHaveMovedAway) {
  co_await restart_with_old_disk(4, true, 10s);
}

SIMULATION_TEST_F(OldSoleVoter, YieldsToAClusterOfSevenNodes) { co_await restart_with_old_disk(7, true, 0s); }

SIMULATION_TEST_F(OldSoleVoter, YieldsAfterItHasLed) { co_await restart_with_old_disk(3, false, 10s); }

SIMULATION_TEST_F(OldSoleVoter, KeepsTheBlobsOfLaterGrants) { co_await serve_from_old_disk(false); }

SIMULATION_TEST_F(OldSoleVoter, KeepsTheLaterBlobsOfItsOpenGrants) { co_await serve_from_old_disk(true); }

SIMULATION_TEST_F(OldSoleVoter, KeepsTheLaterBlobsIfAnUninformedServerStartsFirst) {
  co_await serve_from_old_disk(true, true);
}

SIMULATION_TEST_F(OldSoleVoter, CurrentDiskServesOnceMostServersAnswer) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1, .has_trash = true}));
  CO_ASSERT_OK(co_await connect_and_put_files('a'));
  co_await sleep_for(5s);
  for (const std::string& name : cluster->get_storage_names()) cluster->get_host(name).crash();
  cluster->get_host("meta-0").crash();
  cluster->start_node("meta-0");
  CO_ASSERT_ASSIGN(const auto client, co_await connect_client());
  EXPECT_FALSE(co_await client->get_namespace().get_inode({}, kRootInode));
  for (const char* name : {"storage-1", "storage-2", "storage-3"}) cluster->start_node(name);
  EXPECT_OK(co_await client->get_namespace().get_inode({}, kRootInode));
}

SIMULATION_TEST_F(OldSoleVoter, CurrentDiskServesBesideOneServerThatKeptRunning) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1, .has_trash = true}));
  co_await sleep_for(5s);
  for (const std::string& name : cluster->get_storage_names()) cluster->get_host(name).crash();
  cluster->start_node("storage-1");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  cluster->get_host("meta-0").crash();
  cluster->start_node("meta-0");
  CO_ASSERT_ASSIGN(const auto client, co_await connect_client());
  EXPECT_OK(co_await client->get_namespace().get_inode({}, kRootInode));
}

SIMULATION_TEST_F(OldSoleVoter, WaitsWhileOnlyServersAnswerThatWereDownSinceTheCopy) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1, .has_trash = true}));
  co_await sleep_for(5s);
  for (const char* name : {"storage-0", "storage-1"}) cluster->get_host(name).crash();
  SimulatedHost& host = cluster->get_host("meta-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
  CO_ASSERT_OK(co_await connect_and_put_files('a'));
  co_await sleep_for(5s);
  for (const char* name : {"meta-0", "storage-2", "storage-3"}) cluster->get_host(name).crash();
  host.get_disk().restore_snapshot(old_disk);
  for (const char* name : {"storage-0", "storage-1"}) cluster->start_node(name);
  // In the second run, those servers have kept running, and the others have passed their failure delay.
  for (int run_index = 0; run_index < 2; ++run_index) {
    cluster->start_node("meta-0");
    CO_ASSERT_ASSIGN(const auto client, co_await connect_client());
    EXPECT_ERROR(co_await client->get_namespace().get_inode({}, kRootInode), ErrorCode::kUnreachable);
    co_await sleep_for(1min);
    host.crash();
  }
}

SIMULATION_TEST_F(OldSoleVoter, AcceptsAStorageDiskThatWasReplacedAfterTheCopy) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1, .has_trash = true}));
  SimulatedHost& host = cluster->get_host("meta-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot("/data");
  cluster->wipe_node("storage-0");
  cluster->start_node("storage-0");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  CO_ASSERT_OK(co_await connect_and_put_files('a'));
  co_await sleep_for(5s);
  host.crash();
  cluster->get_host("storage-0").crash();
  host.get_disk().restore_snapshot(old_disk);
  for (const char* name : {"meta-0", "storage-0"}) cluster->start_node(name);
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_OK(co_await connect_and_put_files('b'));
}

SIMULATION_TEST_F(OldSoleVoter, RestartedSurvivorReplacesTheDiscardedHistory) {
  co_await override_groups();
  cluster->get_host("meta-0").crash();
  cluster->start_node("meta-0");
  co_await sleep_for(10s);
  for (const char* name : {"meta-1", "meta-2"}) cluster->start_node(name);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await expect_files('a');
}

}  // namespace
}  // namespace ridge
