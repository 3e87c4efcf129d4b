#include "cluster/health.h"
#include "cluster_fixture.h"
#include "node/meta_directory.h"

namespace ridge {
namespace {

struct MetaMembership : ClusterFixture {
  int64_t count_replicas(uint32_t node_id) {
    return std::ranges::count_if(get_map().shards, [&](const ShardInfo& shard) {
      return std::ranges::count(shard.replicas, MetaNodeId{node_id}) > 0;
    });
  }

  // Waits for the node with `node_id` to join, and for all groups to converge.
  Task<Status> wait_for_node(uint32_t node_id) {
    if (!co_await wait_until([&] { return count_replicas(node_id) > 0; }))
      co_return make_error(ErrorCode::kTimeout, "node {} got no replica", node_id);
    co_return co_await cluster->wait_until_ready();
  }

  Task<> expect_resync_paused() {
    CO_ASSERT_ASSIGN(const auto connection,
                     co_await ClusterConnection::connect(cluster->get_connection_options()));
    EXPECT_TRUE(connection->get_settings().is_resync_paused);
  }
};

SIMULATION_TEST_F(MetaMembership, StateSurvivesAPowerLossOfAllNodes) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).crash();
  for (const std::string& name : cluster->get_meta_names()) cluster->start_node(name);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await expect_resync_paused();
}

SIMULATION_TEST_F(MetaMembership, HealthCheckFailsRightAfterAKill) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 5, .shard_count = 1}));
  cluster->get_host("meta-4").kill();
  EXPECT_ERROR(co_await check_metadata_health(cluster->get_connection()), ErrorCode::kBusy);
}

SIMULATION_TEST_F(MetaMembership, NodeWithAHungDiskIsDownAndItsReplicaIsStalled) {
  CO_ASSERT_OK(co_await start_cluster());
  SimulatedDisk& disk = cluster->get_host("meta-2").get_disk();
  disk.set_conditions({.latency = {100s, 100s}});
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  co_await sleep_for(80s);
  EXPECT_FALSE(get_map().meta_nodes[2].is_up);
  CO_ASSERT_ASSIGN(const auto status,
                   co_await cluster->get_connection().call_node(get_map().meta_nodes[2].address, kNodeRoute,
                                                                GetReplicaStatusRequest{}));
  EXPECT_NE(status.groups.front().role, ReplicaRole::kFollower);
  disk.set_conditions({});
  EXPECT_TRUE(co_await wait_until([&] { return get_map().meta_nodes[2].is_up; }));
  EXPECT_OK(co_await cluster->wait_until_ready());
}

SIMULATION_TEST_F(MetaMembership, EachOfThreeNodesCanBeWipedInTurn) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  for (uint32_t index = 0; index < 3; ++index) {
    cluster->wipe_node(cluster->get_meta_names()[index]);
    cluster->start_node(cluster->get_meta_names()[index]);
    CO_ASSERT_OK(co_await wait_for_node(4 + index));
    EXPECT_EQ(count_replicas(1 + index), 0);
  }
  co_await expect_resync_paused();
}

SIMULATION_TEST_F(MetaMembership, ReplacedNodeRejoinsWithItsOldDisk) {
  CO_ASSERT_OK(co_await start_cluster());
  SimulatedHost& host = cluster->get_host("meta-0");
  const DiskSnapshot old_disk = host.get_disk().take_snapshot();
  cluster->wipe_node("meta-0");
  cluster->start_node("meta-0");
  CO_ASSERT_OK(co_await wait_for_node(4));
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  host.crash();
  host.get_disk().restore_snapshot(old_disk);
  cluster->start_node("meta-0");
  CO_ASSERT_OK(co_await wait_for_node(1));
  EXPECT_EQ(count_replicas(4), 0);
  co_await expect_resync_paused();
}

SIMULATION_TEST_F(MetaMembership, DeadNodeLosesItsReplicasAndGetsSomeBack) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 4}));
  cluster->get_host("meta-0").crash();
  co_await sleep_for(40s);
  EXPECT_FALSE(get_map().meta_nodes[0].is_up);
  EXPECT_GT(count_replicas(1), 0);
  CO_ASSERT_TRUE(co_await wait_until([&] { return count_replicas(1) == 0; }));
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  cluster->start_node("meta-0");
  EXPECT_OK(co_await wait_for_node(1));
}

SIMULATION_TEST_F(MetaMembership, GrowsFromOneNodeAndRemovesIt) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1}));
  for (uint32_t index = 1; index <= 3; ++index) {
    EXPECT_ERROR(co_await call_root(RemoveMetaNodeRequest{"meta-0"}), ErrorCode::kRefused);
    cluster->start_node(fmt::format("meta-{}", index));
    CO_ASSERT_OK(co_await wait_for_node(index + 1));
  }
  EXPECT_ERROR(co_await call_root(RemoveMetaNodeRequest{"meta-9"}), ErrorCode::kNotFound);
  CO_ASSERT_OK(co_await call_root(RemoveMetaNodeRequest{"meta-0"}));
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_EQ(count_replicas(1), 0);
  cluster->wipe_node("meta-0");
  cluster->get_host("meta-1").crash();
  EXPECT_OK(co_await call_root(SetResyncPausedRequest{true}));
}

SIMULATION_TEST_F(MetaMembership, FiveNodesSurviveTwoLossesAfterGrowingFromThree) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  cluster->start_node("meta-3");
  cluster->start_node("meta-4");
  CO_ASSERT_OK(co_await wait_for_node(5));
  cluster->get_host("meta-0").crash();
  cluster->get_host("meta-1").crash();
  for (const ShardInfo& shard : std::vector(get_map().shards)) {
    EXPECT_EQ(shard.replicas.size(), 5);
    EXPECT_OK(co_await cluster->find_leader_name(shard.id));
  }
  CO_ASSERT_OK(co_await call_root(RemoveMetaNodeRequest{"meta-0"}));
  CO_ASSERT_OK(co_await call_root(RemoveMetaNodeRequest{"meta-1"}));
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_EQ(get_map().shards.back().replicas.size(), 3);
  co_await expect_resync_paused();
}

SIMULATION_TEST_F(MetaMembership, ShrinkingGroupsPreferNodesThatAreUp) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 5}));
  cluster->get_host("meta-0").crash();
  CO_ASSERT_TRUE(co_await wait_until([&] { return !get_map().meta_nodes[0].is_up; }));
  CO_ASSERT_OK(co_await call_root(RemoveMetaNodeRequest{"meta-4"}));
  co_await sleep_for(5s);
  EXPECT_EQ(count_replicas(1), 0);
  cluster->start_node("meta-0");
  CO_ASSERT_TRUE(co_await wait_until([&] { return count_replicas(1) > 0; }));
  EXPECT_OK(co_await cluster->wait_until_ready());
}

SIMULATION_TEST_F(MetaMembership, GroupsDoNotShrinkToAVoterThatHasJustFailed) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 5}));
  cluster->get_host("meta-2").crash();
  CO_ASSERT_OK(co_await call_root(RemoveMetaNodeRequest{"meta-4"}));
  co_await sleep_for(5s);
  cluster->get_host("meta-1").crash();
  co_await sleep_for(5s);
  for (const ShardInfo& shard : std::vector(get_map().shards))
    CO_ASSERT_OK(co_await cluster->find_leader_name(shard.id));
}

SIMULATION_TEST_F(MetaMembership, ConfiguredReplicaCountDoesNotGrow) {
  CO_ASSERT_OK(co_await start_cluster({.replica_count = 3}));
  cluster->start_node("meta-3");
  cluster->start_node("meta-4");
  CO_ASSERT_OK(co_await wait_for_node(5));
  EXPECT_EQ(get_map().shards.back().replicas.size(), 3);
}

SIMULATION_TEST_F(MetaMembership, NodeMovesToAnotherAddressWithItsDisk) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_host("meta-1").kill();
  cluster->get_meta_options("meta-1").node.address.port = 8000;
  cluster->start_node("meta-1");
  CO_ASSERT_TRUE(co_await wait_until([&] { return get_map().meta_nodes[1].address.port == 8000; }));
  EXPECT_OK(co_await cluster->wait_until_ready());
}

SIMULATION_TEST_F(MetaMembership, AllDisksMoveDuringAPowerCut) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  std::vector<Address> addresses;
  for (const std::string& name : cluster->get_meta_names()) {
    cluster->get_host(name).crash();
    cluster->get_node_options(name).address.port = 8000;
    addresses.push_back(cluster->get_node_options(name).address);
  }
  for (const std::string& name : cluster->get_meta_names()) {
    cluster->get_node_options(name).meta_addresses = addresses;
    cluster->start_node(name);
  }
  co_await sleep_for(20s);
  ConnectionOptions options = cluster->get_connection_options();
  options.meta_addresses = addresses;
  CO_ASSERT_ASSIGN(const auto connection, co_await ClusterConnection::connect(options));
  EXPECT_TRUE(connection->get_settings().is_resync_paused);
  EXPECT_OK(co_await check_metadata_health(*connection));
}

SIMULATION_TEST_F(MetaMembership, TwoDisksFromBeforeTheFifthNodeCatchUp) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 4}));
  co_await sleep_for(1s);
  std::map<std::string, DiskSnapshot> old_disks;
  const std::vector<MetaNodeId> root_ids = get_map().shards.front().replicas;
  for (const MetaNodeInfo& node : get_map().meta_nodes) {
    if (node.id == root_ids.front() || std::ranges::count(root_ids, node.id) == 0)
      old_disks[node.name] = cluster->get_host(node.name).get_disk().take_snapshot();
  }
  cluster->start_node("meta-4");
  CO_ASSERT_OK(co_await wait_for_node(5));
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).crash();
  for (const auto& [name, disk] : old_disks) cluster->get_host(name).get_disk().restore_snapshot(disk);
  for (const std::string& name : cluster->get_meta_names()) cluster->start_node(name);
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  co_await expect_resync_paused();
}

SIMULATION_TEST_F(MetaMembership, ReplicaThatHasMovedAwayDoesNotCountAsLost) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 6, .thread_count = 1, .shard_count = 1}));
  co_await sleep_for(1s);
  std::vector<std::string> names;
  for (const MetaNodeId id : get_map().shards.front().replicas)
    names.push_back(get_map().meta_nodes[to_integer(id) - 1].name);
  // Four voters miss the removal of the fifth, as if two had lagged and two had old disks.
  std::map<std::string, DiskSnapshot> old_disks;
  for (size_t index = 0; index < 4; ++index)
    old_disks[names[index]] = cluster->get_host(names[index]).get_disk().take_snapshot();
  CO_ASSERT_OK(co_await call_root(RemoveMetaNodeRequest{names[4]}));
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  CO_ASSERT_OK(co_await call_root(SetResyncPausedRequest{true}));
  co_await sleep_for(5s);
  for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).crash();
  for (const auto& [name, disk] : old_disks) cluster->get_host(name).get_disk().restore_snapshot(disk);
  for (const std::string& name : names) cluster->start_node(name);
  ConnectionOptions options = cluster->get_connection_options();
  options.connect_timeout = 90s;
  EXPECT_FALSE(co_await ClusterConnection::connect(options));
}

SIMULATION_TEST_F(MetaMembership, LeadersReturnToTheirPreferredNodes) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_host("meta-0").crash();
  co_await sleep_for(10s);
  cluster->start_node("meta-0");
  co_await sleep_for(30s);
  for (const ShardInfo& shard : std::vector(get_map().shards)) {
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(shard.id));
    EXPECT_EQ(leader_name, get_map().meta_nodes[to_integer(shard.replicas.front()) - 1].name);
  }
}

SIMULATION_TEST_F(MetaMembership, RefusesATakenNameAndAForeignOrDamagedDirectory) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_meta_options("meta-copy").node.name = "meta-1";
  EXPECT_ERROR(co_await run_node_until_exit("meta-copy"), ErrorCode::kAlreadyExists);

  cluster->get_host("meta-2").kill();
  cluster->get_meta_options("meta-2").node.cluster_secret.cluster_id ^= 2;
  EXPECT_ERROR(co_await run_node_until_exit("meta-2"), ErrorCode::kUnauthenticated);
  cluster->get_meta_options("meta-2").node.cluster_secret.cluster_id ^= 2;
  // The byte at offset 24 is the format version.
  cluster->get_host("meta-2").get_disk().corrupt_byte("/data/node", 24);
  EXPECT_ERROR(co_await run_node_until_exit("meta-2"), ErrorCode::kProtocol);
  cluster->get_host("meta-2").get_disk().corrupt_byte("/data/node", 24);
  cluster->get_host("meta-2").get_disk().corrupt_byte("/data/node", 40);
  EXPECT_ERROR(co_await run_node_until_exit("meta-2"), ErrorCode::kCorrupt);
  CO_ASSERT_OK(co_await cluster->get_host("meta-2").get_disk().remove("/data/node"));
  EXPECT_ERROR(co_await run_node_until_exit("meta-2"), ErrorCode::kInvalidArgument);
}

SIMULATION_TEST(MetaDirectory, CannotBeFormattedTwiceOrOpenedTwice) {
  const MetaNodeOptions options{.node = {.name = "meta-0", .address = {"test", 7000}},
                                .data_directory = "/data"};
  const ClusterFormat format{.meta_nodes = {{options.node.name, options.node.address}}};
  CO_ASSERT_OK(co_await format_meta_directory(options, format, open_memory_store));
  EXPECT_ERROR(co_await format_meta_directory(options, format, open_memory_store), ErrorCode::kAlreadyExists);
  CO_ASSERT_ASSIGN(const MetaDirectory directory, co_await open_meta_directory(options));
  EXPECT_ERROR(co_await open_meta_directory(options), ErrorCode::kWouldBlock);
}

SIMULATION_TEST(MetaDirectory, NoDamagedByteChangesTheIdentity) {
  const MetaNodeOptions options{.node = {.name = "meta-0", .address = {"test", 7000}},
                                .data_directory = "/data"};
  CO_ASSERT_OK(co_await format_meta_directory(
      options, {.meta_nodes = {{options.node.name, options.node.address}}}, open_memory_store));
  const std::string expected_identity = encode((co_await open_meta_directory(options))->identity);
  CO_ASSERT_ASSIGN(const std::string contents, co_await read_whole_file("/data/node"));
  for (size_t bit_index = 0; bit_index < 8 * contents.size(); ++bit_index) {
    std::string damaged_contents = contents;
    damaged_contents[bit_index / 8] = static_cast<char>(contents[bit_index / 8] ^ (1 << (bit_index % 8)));
    CO_ASSERT_OK(co_await replace_file("/data/node", damaged_contents));
    const Result<MetaDirectory> directory = co_await open_meta_directory(options);
    EXPECT_TRUE(!directory || encode(directory->identity) == expected_identity) << bit_index;
  }
}

SIMULATION_TEST_F(MetaMembership, ADelayedRegistrationDoesNotDisplaceTheSuccessor) {
  CO_ASSERT_OK(co_await start_cluster());
  const MetaNodeInfo old_node = get_map().meta_nodes[2];
  cluster->wipe_node(old_node.name);
  cluster->start_node(old_node.name);
  CO_ASSERT_OK(co_await wait_for_node(4));
  CO_ASSERT_ASSIGN(const auto server, co_await ClusterConnection::connect(
                                          cluster->get_connection_options({.role = Role::kServer})));
  const RegisterMetaNodeRequest request{old_node.name, old_node.address, old_node.id};
  EXPECT_ERROR(co_await server->call_shard(kRootShard, request), ErrorCode::kAlreadyExists);
}

}  // namespace
}  // namespace ridge
