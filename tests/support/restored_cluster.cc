#include "support/restored_cluster.h"

#include "cluster/operator_command.h"
#include "node/meta_directory.h"

namespace ridge {
namespace {

Task<> restore_node(SimulatedCluster& cluster, std::string name, RestoreOptions restore_options) {
  ClusterFormat format{.thread_count = cluster.get_connection().get_map()->meta_thread_count};
  for (const std::string& node_name : cluster.get_meta_names()) {
    format.meta_nodes.push_back({node_name, cluster.get_meta_options(node_name).node.address});
  }
  const MetaNodeOptions& options = cluster.get_meta_options(name);
  const uint64_t cluster_id = options.node.cluster_secret.cluster_id;
  EXPECT_ERROR(co_await plan_restore(restore_options, format, cluster_id + 1), ErrorCode::kInvalidArgument);
  CO_ASSERT_ASSIGN(const RestorePlan plan, co_await plan_restore(restore_options, format, cluster_id));
  CO_ASSERT_OK(co_await format_meta_directory(options, plan.format, open_memory_store, plan.load_groups));
}

}  // namespace

Task<> restore_metadata(SimulatedCluster& cluster, RestoreOptions options) {
  for (const std::string& name : cluster.get_meta_names()) cluster.wipe_node(name);
  const DiskSnapshot backups = get_simulator().get_host("test").get_disk().take_snapshot("/backups");
  for (const std::string& name : cluster.get_meta_names()) {
    cluster.get_host(name).get_disk().restore_snapshot(backups);
    co_await run_on_host(cluster.get_host(name), [&] { return restore_node(cluster, name, options); });
  }
  for (const std::string& name : cluster.get_meta_names()) cluster.start_node(name);
}

Task<Status> declare_server_lost(SimulatedCluster& cluster, std::string server_name, TargetId target_id) {
  RIDGE_CO_ASSIGN(const auto connection, co_await ClusterConnection::connect(
                                             cluster.get_connection_options({.role = Role::kServer})));
  RIDGE_CO_TRY(co_await send_operator_command(
      *connection, ChangeServerRequest{std::move(server_name), ServerAction::kFail, target_id}));
  co_return {};
}

Task<Status> force_sole_voter(SimulatedCluster& cluster, std::string node_name, ShardId shard_id) {
  const ConnectionOptions options = cluster.get_connection_options({.role = Role::kServer});
  RpcClient client(options.key, options.transport);
  RIDGE_CO_TRY(co_await client.call(cluster.get_meta_options(node_name).node.address, kNodeRoute,
                                    OverrideReplicaRequest{shard_id, true}));
  co_return {};
}

Task<> fill_storage_disks(SimulatedCluster& cluster) {
  for (const std::string& name : cluster.get_storage_names()) {
    // A restart releases the space that the open segments have preallocated.
    cluster.get_host(name).kill();
    cluster.start_node(name);
  }
  CO_ASSERT_OK(co_await cluster.wait_until_ready());
  for (const std::string& name : cluster.get_storage_names()) {
    SimulatedDisk& disk = cluster.get_host(name).get_disk();
    CO_ASSERT_ASSIGN(const DiskSpace space, co_await disk.query_space("/data"));
    disk.set_conditions({.capacity_bytes = space.total_bytes - space.available_bytes + 256 * kKiB});
  }
  co_await sleep_for(5s);
}

}  // namespace ridge
