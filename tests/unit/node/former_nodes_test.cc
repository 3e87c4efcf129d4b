// The metadata nodes from before a restore run beside the restored ones.

#include "backup/create.h"
#include "backup/restore.h"
#include "node/meta_directory.h"
#include "protocol/deletion_fence.h"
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

SIMULATION_TEST_F(FormerNodes, DoNotActOnTheRestoredMap) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 4, .thread_count = 1, .shard_count = 1}));
  // Without two of its voters, the root group has no quorum. The shard has only one of them.
  const MetaNodeId shard_leader_id = get_map().shards[1].replicas.front();
  std::vector<MetaNodeId> root_ids = get_map().shards[0].replicas;
  std::erase(root_ids, shard_leader_id);
  CO_ASSERT_OK(co_await get_runtime().get_file_system().create_directories("/backups"));
  CO_ASSERT_OK(co_await create_backup(cluster->get_connection(), "/backups/metadata"));
  co_await restore_on_new_hosts();
  for (const std::string& name : restored_names) cluster->start_node(name);
  co_await sleep_for(1min);

  // They register with their own root group, and find the other one once that has no leader.
  change_links(&SimulatedNetwork::block);
  for (const std::string& name : former_names) cluster->start_node(name);
  co_await sleep_for(10s);
  change_links(&SimulatedNetwork::unblock);
  for (const MetaNodeId id : {root_ids[0], root_ids[1]})
    cluster->get_host(former_names[to_integer(id) - 1]).crash();
  co_await sleep_for(1min);

  const Address address = cluster->get_node_options(former_names[to_integer(shard_leader_id) - 1]).address;
  CO_ASSERT_ASSIGN(const GetReplicaStatusReply status, co_await cluster->get_connection().call_node(
                                                           address, kNodeRoute, GetReplicaStatusRequest{}));
  EXPECT_GE(status.map_epoch, kMinRestoredMapEpoch);
  EXPECT_THAT(status.served_shards, testing::IsEmpty());
  CO_ASSERT_TRUE(!status.groups.empty());
  for (const GroupMember& voter : status.groups.back().voters)
    EXPECT_EQ(std::ranges::count(restored_addresses, voter.address), 0) << format_address(voter.address);
}

}  // namespace
}  // namespace ridge
