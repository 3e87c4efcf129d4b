#include "report/server_summary.h"

namespace ridge {

void StorageSummary::add_target(const TargetInfo& target, const TargetReport& report) {
  if (target.state == TargetState::kFailed) {
    ++failed_target_count;
    return;
  }
  ++(target.state == TargetState::kUp && report.is_reachable ? up_target_count : down_target_count);
  health = std::max(health, target.health);
  is_draining |= target.is_draining;
  capacity_bytes += report.status.capacity_bytes;
  if (is_target_writable(target)) available_bytes += report.status.available_bytes;
  stored_bytes += report.status.stored_bytes;
  live_bytes += report.status.live_bytes;
  blob_count += report.status.blob_count;
  backlog_bytes += report.status.backlog_bytes;
}

std::string_view StorageSummary::get_state() const {
  return down_target_count > 0 ? "down" : up_target_count > 0 ? "up" : "failed";
}

Task<Result<GetClusterStatusReply>> fetch_cluster_status(ClusterConnection& connection) {
  co_return co_await connection.call_shard(kRootShard, GetClusterStatusRequest{.should_refresh = true});
}

StorageSummary summarize_cluster(const GetClusterStatusReply& status) {
  StorageSummary summary;
  for (size_t index = 0; index < status.targets.size(); ++index) {
    summary.add_target(status.map.targets.at(index), status.targets[index]);
  }
  return summary;
}

std::vector<StorageSummary> summarize_servers(const GetClusterStatusReply& status) {
  std::vector<StorageSummary> summaries(status.map.servers.size());
  for (size_t index = 0; index < status.targets.size(); ++index) {
    const TargetInfo& target = status.map.targets.at(index);
    summaries.at(to_integer(target.server_id) - 1).add_target(target, status.targets[index]);
  }
  return summaries;
}

}  // namespace ridge
