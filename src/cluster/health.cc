#include "cluster/health.h"

#include <algorithm>
#include <set>

#include "cluster/map_changes.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Returns the answers of the threads of all metadata nodes that are not removed.
Task<std::vector<GetReplicaStatusReply>> get_replica_statuses(ClusterConnection& connection, uint64_t minimum_map_epoch = 0) {
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  std::vector<Task<Result<GetReplicaStatusReply>>> calls;
  for (const MetaNodeInfo& node : map->meta_nodes) {
    for (uint32_t index = 0; index < map->meta_thread_count && !node.is_removed; ++index) {
      calls.push_back(connection.get_rpc_client().call(get_thread_address(node.address, index), kNodeRoute,
                                                       GetReplicaStatusRequest{minimum_map_epoch}));
    }
  }
  std::vector<GetReplicaStatusReply> statuses;
  for (Result<GetReplicaStatusReply>& reply : co_await when_all(std::move(calls))) {
    if (reply) statuses.push_back(std::move(*reply));
  }
  co_return statuses;
}

const GroupStatus* find_leader_status(const std::vector<GetReplicaStatusReply>& statuses, ShardId shard_id) {
  for (const GetReplicaStatusReply& status : statuses) {
    const auto group = std::ranges::find(status.groups, shard_id, &GroupStatus::shard_id);
    if (group != status.groups.end() && std::ranges::count(status.served_shards, shard_id) > 0) return &*group;
  }
  return nullptr;
}

Status check_group_health(const ClusterMap& map, const ShardInfo& shard, const GroupStatus* leader) {
  if (leader == nullptr) return make_error(ErrorCode::kUnreachable, "metadata shard {} has no leader", shard.id);
  if (leader->is_changing_members ||
      !std::ranges::is_permutation(leader->voters, shard.replicas, {}, &GroupMember::id)) {
    return make_error(ErrorCode::kBusy, "metadata shard {} is moving a replica", shard.id);
  }
  if (leader->lagging_members.empty()) return {};
  const MetaNodeInfo* node = find_meta_node(map, leader->lagging_members.front());
  return make_error(ErrorCode::kBusy, "the replica of metadata shard {} on {} is down or catching up", shard.id,
                    node != nullptr ? node->name : "a new node");
}

}  // namespace

Task<Status> check_metadata_health(ClusterConnection& connection) {
  RIDGE_CO_TRY(co_await connection.refresh_map());
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  const std::vector<GetReplicaStatusReply> statuses = co_await get_replica_statuses(connection);
  for (const ShardInfo& shard : map->shards)
    RIDGE_CO_TRY(check_group_health(*map, shard, find_leader_status(statuses, shard.id)));
  co_return {};
}

Task<Status> check_storage_health(ClusterConnection& connection, std::vector<std::string> server_names) {
  RIDGE_CO_ASSIGN(const GetClusterStatusReply status,
                  co_await connection.call_shard(kRootShard, GetClusterStatusRequest{.should_refresh = true}));
  std::set<std::string> missing_names(server_names.begin(), server_names.end());
  uint64_t required_epoch = 0;
  for (const TargetReport& report : status.targets) {
    const TargetInfo* target = status.map.find_target(report.id);
    if (target == nullptr || target->state != TargetState::kUp || !report.is_reachable) continue;
    if (missing_names.erase(get_server_name(status.map, report.id)) > 0)
      required_epoch = std::max(required_epoch, target->epoch);
  }
  if (!missing_names.empty()) {
    co_return make_error(ErrorCode::kUnreachable, "{} of {} storage servers are not up, among them {}",
                         missing_names.size(), server_names.size(), *missing_names.begin());
  }
  RIDGE_CO_TRY(co_await connection.require_map_epoch(required_epoch));
  const std::vector<GetReplicaStatusReply> statuses =
      co_await get_replica_statuses(connection, required_epoch);
  if (std::ranges::any_of(statuses, [&](const auto& thread) { return thread.map_epoch < required_epoch; }))
    co_return make_error(ErrorCode::kBusy, "a metadata node does not have map epoch {} yet", required_epoch);
  co_return {};
}

}  // namespace ridge
