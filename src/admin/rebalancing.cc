#include "admin/cluster_admin.h"
#include "admin/cluster_view.h"

namespace ridge {
namespace {

constexpr size_t kMaxConcurrentTargetCount = 32;

// The shards take turns, one page each, so that the moved files are spread over them.
Task<> evacuate_target(ClusterConnection& connection, TargetId target_id, uint64_t excess_bytes,
                       const std::vector<TargetId>& full_target_ids, Result<RebalanceResult>& result) {
  std::deque<std::pair<ShardId, std::string>> cursors;
  const uint32_t shard_count = connection.get_map()->get_shard_count();
  for (uint32_t id = 1; id <= shard_count; ++id) cursors.emplace_back(ShardId{id}, "");
  for (; excess_bytes > 0 && !cursors.empty() && result; cursors.pop_front()) {
    const auto [shard_id, cursor] = cursors.front();
    Result<EvacuateTargetReply> reply = co_await connection.call_shard(
        shard_id, EvacuateTargetRequest{target_id, excess_bytes, cursor, full_target_ids});
    if (!reply) result = reply.error();
    if (!result) break;
    result->moved_bytes += reply->moved_bytes;
    excess_bytes -= std::min(excess_bytes, reply->moved_bytes);
    if (!reply->next_cursor.empty()) cursors.emplace_back(shard_id, std::move(reply->next_cursor));
  }
}

}  // namespace

Task<Result<RebalanceResult>> rebalance_targets(ClusterConnection& connection, RebalanceOptions options) {
  if (!(options.tolerance >= 0)) {
    co_return make_error(ErrorCode::kInvalidArgument, "tolerance {} is not a fraction of at least 0",
                         options.tolerance);
  }
  RIDGE_CO_ASSIGN(ClusterView view, co_await fetch_cluster_view(connection));
  std::erase_if(view.targets, [&](const TargetReport& report) {
    const TargetInfo* target = view.map.find_target(report.id);
    return target == nullptr || !is_target_writable(*target);
  });
  double live_bytes = 0;
  double capacity_bytes = 0;
  for (const TargetReport& report : view.targets) {
    live_bytes += static_cast<double>(report.status.live_bytes);
    capacity_bytes += static_cast<double>(report.status.capacity_bytes);
  }
  const auto get_share_bytes = [&](const TargetReport& report) {
    return live_bytes * static_cast<double>(report.status.capacity_bytes) / std::max(capacity_bytes, 1.0);
  };
  std::vector<TargetId> full_target_ids;
  for (const TargetReport& report : view.targets) {
    if (static_cast<double>(report.status.live_bytes) >= get_share_bytes(report))
      full_target_ids.push_back(report.id);
  }
  Result<RebalanceResult> result = RebalanceResult();
  TaskGroup tasks;
  for (const TargetReport& report : view.targets) {
    const double share_bytes = get_share_bytes(report);
    if (static_cast<double>(report.status.live_bytes) <= share_bytes * (1 + options.tolerance)) continue;
    const uint64_t excess_bytes = report.status.live_bytes - static_cast<uint64_t>(share_bytes);
    co_await tasks.join(kMaxConcurrentTargetCount - 1);
    if (!result) break;
    ++result->overfull_target_count;
    result->excess_bytes += excess_bytes;
    if (!options.is_dry_run)
      tasks.spawn(evacuate_target(connection, report.id, excess_bytes, full_target_ids, result));
  }
  co_await tasks.join();
  co_return result;
}

}  // namespace ridge
