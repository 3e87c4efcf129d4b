#include "admin/cluster_view.h"

#include <algorithm>

namespace ridge {

Task<Result<ClusterView>> fetch_cluster_view(ClusterConnection& connection) {
  RIDGE_CO_ASSIGN(
      GetClusterStatusReply status,
      co_await connection.call_shard(kRootShard, GetClusterStatusRequest{.should_refresh = true}));
  RIDGE_CO_TRY(co_await connection.require_map_epoch(status.map.epoch));
  ClusterView view{.map = std::move(status.map), .target_reports = std::move(status.targets)};
  view.target_reports.resize(view.map.targets.size());
  for (size_t index = 0; index < view.map.targets.size(); ++index) {
    TargetInfo& target = view.map.targets[index];
    if (target.state != TargetState::kUp || view.target_reports[index].is_reachable) continue;
    target.state = TargetState::kDown;
    view.unreachable_target_ids.push_back(target.id);
  }
  co_return view;
}

bool has_down_target(const ClusterMap& map) {
  return std::ranges::count(map.targets, TargetState::kDown, &TargetInfo::state) > 0;
}

}  // namespace ridge
