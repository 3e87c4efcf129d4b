// The metadata nodes from before a restore run beside the restored ones.

#include "backup/create.h"
#include "backup/restore.h"
#include "client/client.h"
#include "node/meta_directory.h"
#include "unit/node/cluster_fixture.h"

namespace ridge {
namespace {

struct FormerNodes : ClusterFixture {
  Task<> restore_node(std::string name, ClusterFormat format) {
    const MetaNodeOptions& options = cluster->get_meta_options(name);
    CO_ASSERT_ASSIGN(const RestorePlan plan, co_await plan_restore({"/backups/metadata"}, format,
                                                                   options.node.cluster_secret.cluster_id));
    CO_ASSERT_OK(co_await format_meta_directory(options, plan.format, open_memory_store, plan.load_groups));
  }

  // Gives every node the new addresses. It leaves all metadata nodes stopped.
  Task<> restore_on_new_hosts() {
    ClusterFormat format{.thread_count = 1};
    for (const std::string& name : restored_names) {
      format.meta_nodes.push_back({name, cluster->get_node_options(name).address});
      restored_addresses.push_back(format.meta_nodes.back().address);
    }
    const DiskSnapshot backups = get_simulator().get_host("test").get_disk().take_snapshot("/backups");
    for (const std::string& name : restored_names) {
      cluster->get_host(name).get_disk().restore_snapshot(backups);
      co_await run_on_host(cluster->get_host(name), [&] { return restore_node(name, format); });
    }
    for (const auto* names : {&cluster->get_meta_names(), &cluster->get_storage_names()}) {
      for (const std::string& name : *names) {
        cluster->get_host(name).crash();
        cluster->get_node_options(name).meta_addresses = restored_addresses;
      }
    }
    for (const std::string& name : cluster->get_storage_names()) cluster->start_node(name);
  }

  void change_links(auto change_link) {
    for (const std::string& former_name : former_names) {
      for (const std::string& name : restored_names)
        (get_simulator().get_network().*change_link)(former_name, name);
    }
  }

  const std::vector<std::string> former_names{"meta-0", "meta-1", "meta-2", "meta-3"};
  const std::vector<std::string> restored_names{"meta-4", "meta-5", "meta-6", "meta-7"};
  std::vector<Address> restored_addresses;
};

SIMULATION_TEST_F(FormerNodes, DeleteNoBlobsAfterTheyGetTheRestoredMap) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 4, .thread_count = 1, .shard_count = 1}));
  // Without two of its voters, the root group has no quorum. The shard has only one of them.
  const std::vector<ShardInfo> shards = get_map().shards;
  std::vector<MetaNodeId> root_ids = shards[0].replicas;
  std::ranges::stable_sort(root_ids, {},
                           [&](MetaNodeId id) { return std::ranges::count(shards[1].replicas, id); });
  ConnectionOptions options = cluster->get_connection_options();
  CO_ASSERT_ASSIGN(auto client, co_await Client::connect({.connection = options}));
  const std::string contents(200'000, 'a');
  CO_ASSERT_OK(co_await client->put_file({}, "/file", Bytes::copy_from(contents)));
  co_await sleep_for(1min);
  CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
  CO_ASSERT_OK(co_await create_backup(cluster->get_connection(), "/backups/metadata"));
  co_await restore_on_new_hosts();
  for (const std::string& name : restored_names) cluster->start_node(name);
  co_await sleep_for(1min);

  // They register with their own root group, and find the other one at their next search.
  change_links(&SimulatedNetwork::block);
  for (const std::string& name : former_names) cluster->start_node(name);
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await client->get_namespace().unlink({}, kRootInode, "file"));
  client.reset();
  change_links(&SimulatedNetwork::unblock);
  for (const MetaNodeId id : {root_ids[0], root_ids[1]})
    cluster->get_host(former_names[to_integer(id) - 1]).crash();
  co_await sleep_for(5min);

  for (const std::string& name : former_names) cluster->get_host(name).crash();
  options.meta_addresses = restored_addresses;
  CO_ASSERT_ASSIGN(client, co_await Client::connect({.connection = options}));
  CO_ASSERT_ASSIGN(const FileContents file, co_await client->get_file({}, "/file"));
  EXPECT_TRUE(file.data.to_string() == contents);
}

}  // namespace
}  // namespace ridge
