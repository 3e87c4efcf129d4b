#include "admin/key_admin.h"
#include "cluster/map_changes.h"
#include "replica/export_messages.h"
#include "rpc/secret_rotation.h"
#include "unit/security/security_fixture.h"

namespace ridge {
namespace {

constexpr ErrorCode kUnauthenticated = ErrorCode::kUnauthenticated;

class Keys : public SecurityFixture {
 public:
  // Counts the server threads that accept the key of `client`.
  Task<size_t> count_accepting_threads(RpcClient& client) {
    const ClusterMap map = *admin->get_connection().get_map();
    std::vector<Address> addresses;
    std::ranges::transform(map.targets, std::back_inserter(addresses), &TargetInfo::address);
    for (const MetaNodeInfo& node : map.meta_nodes) {
      for (uint32_t index = 0; index < map.meta_thread_count; ++index)
        addresses.push_back(get_thread_address(node.address, index));
    }
    size_t count = 0;
    for (const Address& address : addresses) {
      const auto reply = co_await client.call(address, kNodeRoute, FindLeaderRequest{});
      count += reply || reply.has_error_code(ErrorCode::kUnsupported) ? 1 : 0;
    }
    co_return count;
  }

  Task<> restart_nodes(ClusterSecret secret) {
    for (const auto& names : {cluster.get_meta_names(), cluster.get_storage_names()}) {
      for (const std::string& name : names) {
        cluster.get_host(name).kill();
        NodeOptions& node = name.starts_with("meta") ? cluster.get_meta_options(name).node
                                                     : cluster.get_storage_options(name).node;
        node.cluster_secret = secret;
        cluster.start_node(name);
        co_await sleep_for(5s);
      }
    }
  }

  Task<> write_and_read_files(Client& client, size_t& file_count) {
    for (;; co_await sleep_for(100ms), ++file_count) {
      const std::string name = fmt::format("file-{}", get_runtime().get_random()());
      CO_ASSERT_OK(co_await client.put_file({}, Link{kRootInode, name}, Bytes::copy_from(name)));
      CO_ASSERT_ASSIGN(const FileContents contents, co_await client.get_file({}, Link{kRootInode, name}));
      EXPECT_EQ(contents.data.to_string(), name);
    }
  }

  static constexpr size_t kThreadCount = 4 + 3 * 2;
};

SIMULATION_TEST_F(Keys, AreListedFromTheirFirstUse) {
  CO_ASSERT_OK(co_await start());
  for (uint32_t user_id = 2000; user_id < 2300; ++user_id)
    CO_ASSERT_OK(co_await connect_client(make_user_identity(user_id)));
  CO_ASSERT_ASSIGN(const std::vector<KeyInfo> keys, co_await list_keys(admin->get_connection()));
  CO_ASSERT_EQ(keys.size(), 303U);
  EXPECT_EQ(keys[1].identity.name, "user-1001");
  EXPECT_FALSE(keys[1].revocation_time);
}

SIMULATION_TEST_F(Keys, RevocationEndsLiveConnectionsAndSurvivesACrashOfAllNodes) {
  CO_ASSERT_OK(co_await start());
  RpcClient live_client(cluster.get_connection_options(make_user_identity(1001)).key,
                        {.is_tls_enabled = false});
  CO_ASSERT_EQ(co_await count_accepting_threads(live_client), kThreadCount);
  CO_ASSERT_ASSIGN(OpenFile file, co_await owner->open_file({}, private_id, O_RDONLY));

  CO_ASSERT_ASSIGN(const auto unconfirmed_names, co_await revoke_key(admin->get_connection(), {1001}));
  EXPECT_THAT(unconfirmed_names, testing::IsEmpty());
  co_await sleep_for(1s);
  EXPECT_EQ(live_client.get_connection_count(), 0U);
  EXPECT_EQ(co_await count_accepting_threads(live_client), 0U);
  EXPECT_ERROR(co_await file.read(0, 1), kUnauthenticated);
  EXPECT_ERROR(co_await connect_client(make_user_identity(1001)), kUnauthenticated);

  for (const auto& names : {cluster.get_meta_names(), cluster.get_storage_names()}) {
    for (const std::string& name : names) {
      cluster.get_host(name).crash();
      cluster.start_node(name);
    }
  }
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  co_await sleep_for(10s);
  EXPECT_EQ(co_await count_accepting_threads(live_client), 0U);
  EXPECT_EQ(co_await count_accepting_threads(other_user->get_connection().get_rpc_client()), kThreadCount);
}

SIMULATION_TEST_F(Keys, AServerThatMissedTheRevocationIsNamedAndAppliesItWhenItStarts) {
  CO_ASSERT_OK(co_await start());
  cluster.get_host("storage-1").kill();
  CO_ASSERT_ASSIGN(const auto unconfirmed_names, co_await revoke_key(admin->get_connection(), {1001}));
  EXPECT_THAT(unconfirmed_names, testing::ElementsAre("storage-1"));
  cluster.start_node("storage-1");
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  EXPECT_EQ(co_await count_accepting_threads(owner->get_connection().get_rpc_client()), 0U);
}

SIMULATION_TEST_F(Keys, RevocationRefusesMistakes) {
  CO_ASSERT_OK(co_await start());
  ClusterConnection& connection = admin->get_connection();
  EXPECT_ERROR(co_await revoke_key(connection, {kSecretHolderKeyId, true}), ErrorCode::kRefused);
  EXPECT_ERROR(co_await revoke_key(connection, {1}), ErrorCode::kRefused);
  EXPECT_ERROR(co_await revoke_key(other_user->get_connection(), {1001}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(co_await revoke_key(connection, {1003}), ErrorCode::kNotFound);
  EXPECT_OK(co_await revoke_key(connection, {1003, true}));
  EXPECT_OK(co_await revoke_key(connection, {1003}));
  EXPECT_ERROR(co_await connect_client(make_user_identity(1003)), kUnauthenticated);
  EXPECT_OK(co_await owner->get_file({}, private_link));
}

SIMULATION_TEST_F(Keys, SecretRotationUnderLoadGivesNoError) {
  CO_ASSERT_OK(co_await start());
  ConnectionOptions options = cluster.get_connection_options(make_user_identity(1001));
  ClusterSecret secret = cluster.get_meta_options("meta-0").node.cluster_secret;
  EXPECT_ERROR(activate_staged_secret(secret), ErrorCode::kRefused);
  size_t old_key_file_count = 0;
  TaskGroup old_key_load;
  old_key_load.spawn(write_and_read_files(*owner, old_key_file_count));
  CO_ASSERT_ASSIGN(secret, stage_secret(secret));
  EXPECT_ERROR(retire_previous_secret(secret), ErrorCode::kRefused);
  co_await restart_nodes(secret);

  CO_ASSERT_ASSIGN(secret, activate_staged_secret(secret));
  EXPECT_ERROR(stage_secret(secret), ErrorCode::kRefused);
  options.key = derive_key(secret, make_user_identity(1003));
  CO_ASSERT_ASSIGN(const auto new_client, co_await Client::connect({.connection = options}));
  size_t new_key_file_count = 0;
  TaskGroup new_key_load;
  new_key_load.spawn(write_and_read_files(*new_client, new_key_file_count));
  co_await restart_nodes(secret);

  old_key_load.cancel_all();
  CO_ASSERT_ASSIGN(secret, retire_previous_secret(secret));
  co_await restart_nodes(secret);
  EXPECT_GT(old_key_file_count, 100U);
  EXPECT_GT(new_key_file_count, 100U);
  EXPECT_EQ(co_await count_accepting_threads(owner->get_connection().get_rpc_client()), 0U);
  EXPECT_EQ(co_await count_accepting_threads(new_client->get_connection().get_rpc_client()), kThreadCount);
}

SIMULATION_TEST(Revocation, NodeThatMissedItExportsNothing) {
  SimulatedCluster cluster(simulator,
                           {.meta_count = 2, .thread_count = 1, .shard_count = 1, .replica_count = 1});
  CO_ASSERT_OK(co_await cluster.start());
  const ShardId shard_id{1};
  cluster.get_host("meta-1").kill();
  CO_ASSERT_OK(co_await revoke_key(cluster.get_connection(), {7, true}));
  cluster.get_host("meta-0").kill();
  cluster.start_node("meta-1");
  co_await sleep_for(10s);
  const ConnectionOptions options = cluster.get_connection_options({.key_id = 7, .role = Role::kAdmin});
  RpcClient client(options.key, options.transport);
  const Address address = cluster.get_meta_options("meta-1").node.address;
  CO_ASSERT_OK(co_await client.call(address, kReplicaRoute, PauseGroupRequest{shard_id, 1}));
  CO_ASSERT_OK(co_await client.call(address, kReplicaRoute, StartExportRequest{shard_id, 1}));
  EXPECT_ERROR(co_await client.call(address, kReplicaRoute, ReadExportRequest{shard_id, 1}),
               ErrorCode::kUnreachable);
}

}  // namespace
}  // namespace ridge
