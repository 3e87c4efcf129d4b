#pragma once

#include <algorithm>

#include "cluster/operator_command.h"
#include "support/simulated_cluster.h"

namespace ridge {

class ClusterFixture {
 protected:
  Task<Status> start_cluster(SimulatedClusterOptions options = {}) {
    return cluster.emplace(get_simulator(), std::move(options)).start();
  }

  const ClusterMap& get_map() { return *cluster->get_connection().get_map(); }

  template <RpcRequest Request>
  Task<Result<typename Request::Reply>> call_root(const Request& request) {
    if constexpr (OperatorCommand<Request>)
      return send_operator_command(cluster->get_connection(), request);
    else
      return cluster->get_connection().call_shard(kRootShard, request);
  }

  // Returns the server's entries in the order of their ids.
  std::vector<TargetInfo> get_targets(const std::string& server_name) {
    std::vector<TargetInfo> targets = get_map().targets;
    std::erase_if(targets,
                  [&](const auto& target) { return get_server_name(get_map(), target.id) != server_name; });
    return targets;
  }

  int64_t count_targets(TargetState state) {
    return std::ranges::count(get_map().targets, state, &TargetInfo::state);
  }

  Task<bool> wait_for_target_count(TargetState state, int64_t count, Duration timeout = 30s) {
    return wait_until([this, state, count] { return count_targets(state) == count; }, timeout);
  }

  // Starts the node, and returns the error that it exits with.
  Task<Status> run_node_until_exit(std::string node_name) {
    cluster->start_node(node_name);
    co_await wait_until([&] { return !cluster->get_host(node_name).has_running_process(); });
    if (std::optional<Error> error = cluster->take_exit_error(node_name)) co_return *error;
    co_return {};
  }

  std::optional<SimulatedCluster> cluster;
};

}  // namespace ridge
