#include "cluster/map_changes.h"
#include "cluster/node_router.h"
#include "cluster_fixture.h"
#include "protocol/relay_messages.h"
#include "protocol/session_messages.h"

namespace ridge {
namespace {

struct Connection : ClusterFixture {};

SIMULATION_TEST_F(Connection, FailsOverFromAPausedKilledOrIsolatedLeader) {
  CO_ASSERT_OK(co_await start_cluster());
  const std::vector<std::function<void(SimulatedHost&)>> faults = {
      &SimulatedHost::pause, &SimulatedHost::kill, &SimulatedHost::crash,
      [&](SimulatedHost& host) { simulator.get_network().isolate(host.get_name()); }};
  for (const auto& inject_fault : faults) {
    CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(kRootShard));
    inject_fault(cluster->get_host(leader_name));
    // Virtual time, so this bound is a property of the protocol.
    const auto reply = co_await with_timeout(3s, call_root(StartScrubRequest{}));
    CO_ASSERT_TRUE(reply);
    EXPECT_OK(*reply);
    simulator.get_network().heal();
    cluster->get_host(leader_name).resume();
    cluster->start_node(leader_name);
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
    co_await sleep_for(20s);
  }
}

SIMULATION_TEST_F(Connection, FirstCallToAShardConnectsOnlyToItsLeader) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 5, .thread_count = 2}));
  co_await sleep_for(30s);
  CO_ASSERT_ASSIGN(const auto connection,
                   co_await ClusterConnection::connect(cluster->get_connection_options({})));
  const size_t initial_count = connection->get_rpc_client().get_connection_count();
  // The root group is on the other thread of each node.
  EXPECT_OK(co_await connection->call_shard(ShardId{1}, GetMinimumIssueTimeRequest{}));
  EXPECT_EQ(connection->get_rpc_client().get_connection_count(), initial_count + 1);
}

SIMULATION_TEST_F(Connection, FirstCallToAShardLeavesAFailedPreferredLeader) {
  CO_ASSERT_OK(co_await start_cluster());
  for (const auto inject_fault : {&SimulatedHost::pause, &SimulatedHost::kill, &SimulatedHost::crash}) {
    co_await sleep_for(30s);
    CO_ASSERT_ASSIGN(const auto connection,
                     co_await ClusterConnection::connect(cluster->get_connection_options({})));
    const std::string name = get_replica_addresses(get_map(), ShardId{1}).front().host;
    (cluster->get_host(name).*inject_fault)();
    // Virtual time, so this bound is a property of the protocol.
    const auto reply =
        co_await with_timeout(3s, connection->call_shard(ShardId{1}, GetMinimumIssueTimeRequest{}));
    CO_ASSERT_TRUE(reply);
    EXPECT_OK(*reply);
    cluster->get_host(name).resume();
    cluster->start_node(name);
    CO_ASSERT_OK(co_await cluster->wait_until_ready());
  }
}

SIMULATION_TEST_F(Connection, ReachesAHalfConnectedLeaderThroughARelay) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 5}));
  const std::string client_name = simulator.get_executing_host()->get_name();
  CO_ASSERT_ASSIGN(const std::string leader_name, co_await cluster->find_leader_name(kRootShard));
  simulator.get_network().block(client_name, leader_name);
  const auto reply = co_await with_timeout(3s, call_root(StartScrubRequest{}));
  CO_ASSERT_TRUE(reply);
  EXPECT_OK(*reply);

  // The leader sees the role of the caller, not that of the relay.
  CO_ASSERT_ASSIGN(const auto user,
                   co_await ClusterConnection::connect(cluster->get_connection_options({.user_id = 7})));
  EXPECT_ERROR(co_await user->call_shard(kRootShard, StartScrubRequest{}), ErrorCode::kPermissionDenied);

  // Each node in turn, the leader last, is the only one that the client reaches.
  std::vector<std::string> names = cluster->get_meta_names();
  std::erase(names, leader_name);
  for (const std::string& name : names) simulator.get_network().block(client_name, name);
  names.push_back(leader_name);
  for (const std::string& name : names) {
    simulator.get_network().unblock(client_name, name);
    EXPECT_OK(co_await call_root(StartScrubRequest{}));
    simulator.get_network().block(client_name, name);
  }
}

SIMULATION_TEST_F(Connection, RelayCarriesRequestsOnlyToMetadataNodesAndOnlyOnce) {
  CO_ASSERT_OK(co_await start_cluster());
  RpcClient& client = cluster->get_connection().get_rpc_client();
  const Address relay_address = get_map().meta_nodes[0].address;
  RelayRequest request{.destination = get_map().meta_nodes[1].address,
                       .route = kNodeRoute,
                       .method = FindLeaderRequest::kMethod,
                       .timeout = 1s};
  EXPECT_OK(co_await client.call(relay_address, kNodeRoute, request));
  request.method = RelayRequest::kMethod;
  EXPECT_ERROR(co_await client.call(relay_address, kNodeRoute, request), ErrorCode::kInvalidArgument);
  request.method = DelegatedRequest::kMethod;
  EXPECT_ERROR(co_await client.call(relay_address, kNodeRoute, request), ErrorCode::kPermissionDenied);
  request.destination = get_map().targets[0].address;
  EXPECT_ERROR(co_await client.call(relay_address, kNodeRoute, request), ErrorCode::kUnreachable);
}

SIMULATION_TEST_F(Connection, RelayedCallWaitsForTheLinkOfItsRelay) {
  CO_ASSERT_OK(co_await start_cluster());
  const auto map = std::make_shared<const ClusterMap>(get_map());
  const std::vector<Address> seed_addresses;
  NodeRouter router(cluster->get_connection().get_rpc_client(), map, seed_addresses);
  const Address relay_address = map->meta_nodes[0].address;
  const Address destination = map->meta_nodes[1].address;
  const auto call_destination = [&](size_t attachment_size) {
    return router.call_node(destination, kNodeRoute, FindLeaderRequest::kMethod,
                            {.attachments = Bytes::take_string(std::string(attachment_size, 'x'))},
                            {.timeout = 30s, .silence_timeout = 10s, .is_extended_by_progress = true});
  };
  for (const size_t index : {1, 2})
    simulator.get_network().block(simulator.get_executing_host()->get_name(),
                                  map->meta_nodes[index].address.host);
  EXPECT_ERROR(co_await call_destination(0), ErrorCode::kUnreachable);
  CO_ASSERT_OK(co_await call_destination(0));

  simulator.get_network().set_send_rate(relay_address.host, 100'000, SimulatedNetwork::Queueing::kFair);
  TimePoint start_time = get_time();
  EXPECT_OK(co_await call_destination(8 * kMiB));
  EXPECT_GT(get_time() - start_time, 1min);

  cluster->get_host(destination.host).pause();
  start_time = get_time();
  EXPECT_ERROR(co_await call_destination(0), ErrorCode::kUnreachable);
  EXPECT_LT(get_time() - start_time, 30s);
}

SIMULATION_TEST_F(Connection, ARelayWithoutAMapIsUnreachable) {
  CO_ASSERT_OK(co_await start_cluster());
  for (const std::string& name : cluster->get_meta_names()) cluster->get_host(name).kill();
  cluster->start_node("meta-0");
  co_await sleep_for(5s);
  RpcClient& client = cluster->get_connection().get_rpc_client();
  const Address relay_address = get_map().meta_nodes[0].address;
  CO_ASSERT_OK(co_await client.call(relay_address, kNodeRoute, FindLeaderRequest{}));
  const RelayRequest request{.destination = get_map().meta_nodes[1].address};
  EXPECT_ERROR(co_await client.call(relay_address, kNodeRoute, request), ErrorCode::kUnreachable);
}

Task<> connect_to_cluster(ConnectionOptions options, Status* status) {
  if (const auto connection = co_await ClusterConnection::connect(std::move(options)); !connection)
    *status = connection.error();
}

// Lets the host run for `running_duration` after each `paused_duration`.
Task<> starve_host(SimulatedHost& host, Duration paused_duration, Duration running_duration) {
  for (;;) {
    host.pause();
    co_await sleep_for(paused_duration);
    host.resume();
    co_await sleep_for(running_duration);
  }
}

SIMULATION_TEST_F(Connection, StarvationOfTheClientIsNotATimeout) {
  CO_ASSERT_OK(co_await start_cluster());
  Status status;
  SimulatedHost& host = simulator.get_host("starved");
  const auto process =
      host.start_process(std::bind_front(connect_to_cluster, cluster->get_connection_options(), &status));
  TaskGroup tasks;
  tasks.spawn(starve_host(host, 4s, 10us));
  co_await process->wait_for_exit();
  EXPECT_OK(status);
}

SIMULATION_TEST_F(Connection, ReachesNodesWhoseHandshakeOutlastsTheSilenceTimeout) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 1}));
  simulator.get_network().set_latency({700ms, 800ms});
  ConnectionOptions options = cluster->get_connection_options();
  options.connect_timeout = 60s;
  CO_ASSERT_ASSIGN(const auto connection, co_await ClusterConnection::connect(options));
  EXPECT_OK(co_await connection->call_shard(kRootShard, StartScrubRequest{}));
}

SIMULATION_TEST_F(Connection, WrongKeyFailsWithoutRetriesEvenIfANodeIsDown) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_host("meta-0").kill();
  ConnectionOptions options = cluster->get_connection_options();
  options.key.secret[0] ^= 1;
  EXPECT_ERROR(co_await ClusterConnection::connect(options), ErrorCode::kUnauthenticated);
}

SIMULATION_TEST_F(Connection, UnreachableClusterErrorNamesEachAddress) {
  simulator.get_host("silent").crash();
  const auto connection =
      co_await ClusterConnection::connect({.meta_addresses = {{"closed", 1}, {"silent", 2}}});
  CO_ASSERT_TRUE(connection.has_error_code(ErrorCode::kUnreachable));
  EXPECT_THAT(connection.error().message,
              testing::AllOf(testing::HasSubstr("closed:1"), testing::HasSubstr("silent:2")));
}

SIMULATION_TEST_F(Connection, ConnectsThroughANodeWithoutARootReplica) {
  CO_ASSERT_OK(co_await start_cluster({.meta_count = 4}));
  ConnectionOptions options = cluster->get_connection_options();
  options.meta_addresses = {get_map().meta_nodes[3].address};
  EXPECT_OK(co_await ClusterConnection::connect(options));
}

SIMULATION_TEST_F(Connection, UserFollowsTheMapButCannotChangeIt) {
  CO_ASSERT_OK(co_await start_cluster());
  CO_ASSERT_ASSIGN(const auto user,
                   co_await ClusterConnection::connect(cluster->get_connection_options({.user_id = 7})));
  EXPECT_FALSE(co_await user->call_shard(kRootShard, SetResyncPausedRequest{true}));
  CO_ASSERT_ASSIGN(const MapEpochReply reply, co_await call_root(SetResyncPausedRequest{true}));
  co_await user->wait_for_map_change(reply.epoch - 1);
  EXPECT_TRUE(user->get_settings().is_resync_paused);
  EXPECT_ERROR(co_await user->require_map_epoch(reply.epoch + 100), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(co_await user->call_shard(ShardId{99}, GetMapRequest{}), ErrorCode::kInvalidArgument);
}

SIMULATION_TEST_F(Connection, TargetErrorNamesTheServer) {
  CO_ASSERT_OK(co_await start_cluster());
  cluster->get_host("storage-2").kill();
  const auto reply =
      co_await cluster->get_connection().call_target(get_targets("storage-2")[0].id, CheckBlobsRequest{});
  CO_ASSERT_TRUE(reply.has_error_code(ErrorCode::kUnreachable));
  EXPECT_THAT(reply.error().message, testing::StartsWith("storage-2: "));
  EXPECT_ERROR(co_await cluster->get_connection().call_target(TargetId{99}, CheckBlobsRequest{}),
               ErrorCode::kUnreachable);
}

SIMULATION_TEST_F(Connection, FirstCallAfterAServerRebootSucceeds) {
  CO_ASSERT_OK(co_await start_cluster());
  const TargetId target_id = get_targets("storage-2")[0].id;
  CO_ASSERT_OK(co_await cluster->get_connection().call_target(target_id, CheckBlobsRequest{}));
  cluster->get_host("storage-2").crash();
  cluster->start_node("storage-2");
  CO_ASSERT_OK(co_await cluster->wait_until_ready());
  EXPECT_OK(co_await cluster->get_connection().call_target(target_id, CheckBlobsRequest{}));
}

TEST(MapChanges, RejectsGapsAndDanglingIds) {
  const ClusterMap map{.epoch = 1,
                       .meta_thread_count = 1,
                       .meta_nodes = {{.id = MetaNodeId{1}}},
                       .shards = {{.replicas = {MetaNodeId{1}}}}};
  EXPECT_OK(apply_map_changes({}, map));
  EXPECT_ERROR(apply_map_changes(map, {.meta_thread_count = 1, .servers = {{.id = ServerId{2}}}}),
               ErrorCode::kProtocol);
  EXPECT_ERROR(apply_map_changes(map, {.meta_thread_count = 1, .targets = {{.id = TargetId{1}}}}),
               ErrorCode::kProtocol);
  EXPECT_ERROR(apply_map_changes(map, {.meta_thread_count = 1, .shards = {{.replicas = {MetaNodeId{2}}}}}),
               ErrorCode::kProtocol);
}

}  // namespace
}  // namespace ridge
