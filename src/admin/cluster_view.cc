#include "admin/cluster_view.h"

#include <absl/container/btree_set.h>

namespace ridge {

Task<Result<ClusterView>> fetch_cluster_view(ClusterConnection& connection, ProbeMode mode) {
  RIDGE_CO_ASSIGN(
      GetClusterStatusReply status,
      co_await connection.call_shard(
          kRootShard, GetClusterStatusRequest{.should_refresh = mode != ProbeMode::kNone,
                                              .should_skip_straggler = mode == ProbeMode::kSkipStraggler}));
  RIDGE_CO_TRY(co_await connection.require_map_epoch(status.map.epoch));
  ClusterView view{std::move(status)};
  view.targets.resize(view.map.targets.size());
  for (size_t index = 0; index < view.map.targets.size(); ++index) {
    TargetInfo& target = view.map.targets[index];
    if (target.state != TargetState::kUp || view.targets[index].is_reachable) continue;
    target.state = TargetState::kDown;
    view.unreachable_target_ids.push_back(target.id);
  }
  co_return view;
}

std::vector<std::string> list_down_servers(const ClusterMap& map) {
  absl::btree_set<std::string> names;
  for (const TargetInfo& target : map.targets) {
    if (target.state == TargetState::kDown) names.insert(get_server_name(map, target.id));
  }
  return {names.begin(), names.end()};
}

}  // namespace ridge
