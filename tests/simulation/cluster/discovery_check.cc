#include "simulation/cluster/discovery_check.h"

#include "cluster/map_changes.h"
#include "cluster/operator_command.h"
#include "simulation/cluster/hooks.h"
#include "simulation/cluster/random.h"
#include "simulation/cluster/workload.h"
#include "support/simulated_cluster.h"

namespace ridge {
namespace {

constexpr uint32_t kMaxMetaNodeCount = 15;
// Longer than a metadata thread takes to store its next disk sequence on the witnesses.
constexpr Duration kRecordTime = 3s;

class DiscoveryCheck {
 public:
  explicit DiscoveryCheck(Simulator& simulator) : cluster_(simulator, draw_options(replica_count_)) {}

  Task<> run_check() {
    get_hooks().has_injected_fault = true;
    CO_ASSERT_OK(co_await cluster_.start());
    const std::vector<std::string> configured_names = cluster_.get_meta_names();
    CO_ASSERT_ASSIGN(const auto old_client,
                     co_await Client::connect({.connection = cluster_.get_connection_options()}));
    CO_ASSERT_OK(co_await create_directory(*old_client, "before"));
    CO_ASSERT_OK(co_await grow_cluster(configured_names));
    const std::string remaining_name = draw_element(configured_names);
    for (const std::string& name : configured_names) {
      if (name != remaining_name && draw_boolean(0.7)) CO_ASSERT_OK(co_await remove_node(name));
    }
    if (draw_boolean(0.3)) {
      CO_ASSERT_OK(co_await remove_node(remaining_name));
      CO_ASSERT_OK(co_await join_node(remaining_name));
    }
    if (std::ranges::none_of(configured_names,
                             [&](const auto& name) { return has_replica(name, kRootShard); }))
      increment_counter("check: no root replica on a configured node");
    if (!has_replica(remaining_name)) increment_counter("check: configured node without replicas");

    // At its old address the node is a silent voter, which only a group of five with witnesses tolerates.
    const bool should_change_address =
        replica_count_ == 5 && has_replica(remaining_name) && draw_boolean(0.5);
    if (should_change_address) co_await sleep_for(kRecordTime);

    std::vector<std::string> names = cluster_.get_storage_names();
    names.insert(names.end(), cluster_.get_meta_names().begin(), cluster_.get_meta_names().end());
    std::erase_if(names, [&](const auto& name) { return !cluster_.get_host(name).has_running_process(); });
    for (const std::string& name : names) cluster_.get_host(name).crash();
    ConnectionOptions options = cluster_.get_connection_options();
    if (should_change_address) change_address(remaining_name, names);
    options.meta_addresses = {cluster_.get_node_options(remaining_name).address};
    std::ranges::shuffle(names, get_runtime().get_random());
    const auto max_start_delay = draw_value<Duration>({0s, 3s});
    for (const std::string& name : names) {
      cluster_.start_node(name);
      co_await sleep_for(get_random_duration(0s, max_start_delay));
    }

    options.connect_timeout = 60s;
    const auto new_client = co_await Client::connect({.connection = options});
    CO_ASSERT_OK(new_client) << "root group not found by a new client";
    CO_ASSERT_OK(co_await cluster_.wait_until_ready()) << "root group not found by a server";
    CO_ASSERT_OK(co_await (*new_client)->get_namespace().lookup({}, kRootInode, "before"));
    CO_ASSERT_OK(co_await create_directory(*old_client, "after"));
  }

 private:
  static SimulatedClusterOptions draw_options(uint32_t replica_count) {
    return {.meta_count = replica_count,
            .thread_count = draw_value({1U, 2U, 3U}),
            .shard_count = draw_value({1U, 2U, 6U}),
            .replica_count = replica_count,
            .has_trash = get_hooks().has_default_trash};
  }

  // Without `shard_id`, a replica of any group counts.
  bool has_replica(const std::string& name, std::optional<ShardId> shard_id = {}) {
    const ClusterMap& map = *cluster_.get_connection().get_map();
    const MetaNodeInfo* node = find_meta_node(map, cluster_.get_node_options(name).address);
    return node != nullptr && std::ranges::any_of(map.shards, [&](const ShardInfo& shard) {
             return shard.id == shard_id.value_or(shard.id) &&
                    std::ranges::count(shard.replicas, node->id) > 0;
           });
  }

  Task<Status> grow_cluster(std::vector<std::string> configured_names) {
    const uint32_t min_node_count = draw_integer(2 * replica_count_, kMaxMetaNodeCount);
    const auto has_root_replica = [this](const std::string& name) { return has_replica(name, kRootShard); };
    for (uint32_t index = replica_count_; index < kMaxMetaNodeCount; ++index) {
      if (index >= min_node_count && std::ranges::none_of(configured_names, has_root_replica)) break;
      RIDGE_CO_TRY(co_await join_node(fmt::format("meta-{}", index)));
    }
    co_return {};
  }

  Task<Status> join_node(std::string name) {
    cluster_.start_node(name);
    ClusterConnection& connection = cluster_.get_connection();
    for (;; co_await connection.wait_for_map_change(connection.get_map()->epoch)) {
      const MetaNodeInfo* node =
          find_meta_node(*connection.get_map(), cluster_.get_node_options(name).address);
      if (node != nullptr && !node->is_removed) co_return co_await cluster_.wait_until_ready();
    }
  }

  Task<Status> remove_node(std::string name) {
    ClusterConnection& connection = cluster_.get_connection();
    RIDGE_CO_ASSIGN(const MapEpochReply reply,
                    co_await send_operator_command(connection, RemoveMetaNodeRequest{name}));
    RIDGE_CO_TRY(co_await connection.require_map_epoch(reply.epoch));
    RIDGE_CO_TRY(co_await cluster_.wait_until_ready());
    // A node needs the address of a running node to join again.
    cluster_.get_node_options(name).meta_addresses = {
        cluster_.get_node_options(cluster_.get_meta_names().back()).address};
    cluster_.wipe_node(name);
    co_return {};
  }

  // The root group probes the old address until the node has registered. All nodes list only the new one.
  void change_address(const std::string& name, const std::vector<std::string>& node_names) {
    increment_counter("fault: new address of the configured node");
    Address& address = cluster_.get_node_options(name).address;
    address.port += 100;
    for (const std::string& node_name : node_names)
      cluster_.get_node_options(node_name).meta_addresses = {address};
  }

  const uint32_t replica_count_ = draw_value({3U, 5U});
  SimulatedCluster cluster_;
};

}  // namespace

Task<> check_discovery(Simulator& simulator) { co_await DiscoveryCheck(simulator).run_check(); }

}  // namespace ridge
