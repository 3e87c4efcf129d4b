// The first metadata node returns with a disk from before the cluster grew.

#include "client/client.h"
#include "unit/node/cluster_fixture.h"

namespace ridge {
namespace {

struct OldSoleVoter : ClusterFixture {
  Task<Result<std::unique_ptr<Client>>> connect_client() {
    return Client::connect({.connection = cluster->get_connection_options()});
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
    // While it leads, its root group refuses the others. Their supervisors start them again.
    for (int round = 0; round < 20; ++round) {
      co_await sleep_for(5s);
      for (const std::string& name : names) {
        if (!is_growth_configured && cluster->take_exit_error(name)) cluster->start_node(name);
      }
    }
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

}  // namespace
}  // namespace ridge
