#include "cluster/health.h"

#include <algorithm>
#include <map>

#include "cluster/map_changes.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Returns the answers of the threads of all metadata nodes. A removed node that is up can still lead groups.
Task<std::vector<GetReplicaStatusReply>> get_replica_statuses(ClusterConnection& connection,
                                                              uint64_t minimum_map_epoch = 0) {
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  std::vector<Task<Result<GetReplicaStatusReply>>> calls;
  for (const MetaNodeInfo& node : map->meta_nodes) {
    if (node.is_removed && !node.is_up) continue;
    for (uint32_t index = 0; index < map->meta_thread_count; ++index) {
      calls.push_back(connection.call_node(get_thread_address(node.address, index), kNodeRoute,
                                           GetReplicaStatusRequest{minimum_map_epoch}));
    }
  }
  std::vector<GetReplicaStatusReply> statuses;
  for (Result<GetReplicaStatusReply>& reply : co_await when_all(std::move(calls))) {
    if (reply) statuses.push_back(std::move(*reply));
  }
  co_return statuses;
}

// Returns the replica's own status, or null if its node does not report one.
const GroupStatus* find_replica_status(const std::vector<GetReplicaStatusReply>& statuses, ShardId shard_id,
                                       MetaNodeId node_id) {
  for (const GetReplicaStatusReply& status : statuses) {
    const auto group = std::ranges::find(status.groups, shard_id, &GroupStatus::shard_id);
    if (status.node_id == node_id && group != status.groups.end()) return &*group;
  }
  return nullptr;
}

const GroupStatus* find_leader_status(const std::vector<GetReplicaStatusReply>& statuses, ShardId shard_id) {
  const auto status = std::ranges::find_if(
      statuses, [&](const auto& thread) { return std::ranges::count(thread.served_shards, shard_id) > 0; });
  return status == statuses.end() ? nullptr : find_replica_status(statuses, shard_id, status->node_id);
}

Status check_group_health(const ClusterMap& map, const ShardInfo& shard,
                          const std::vector<GetReplicaStatusReply>& statuses) {
  const GroupStatus* leader = find_leader_status(statuses, shard.id);
  for (const MetaNodeId id : shard.replicas) {
    const GroupStatus* replica = find_replica_status(statuses, shard.id, id);
    if (leader != nullptr || replica == nullptr || replica->role != ReplicaRole::kLeader) continue;
    return make_error(ErrorCode::kUnreachable,
                      "metadata shard {} does not serve yet; after a restore, the log of {} names the "
                      "servers that it awaits",
                      shard.id, find_meta_node(map, id)->name);
  }
  if (leader == nullptr)
    return make_error(ErrorCode::kUnreachable, "metadata shard {} has no leader", shard.id);
  if (leader->is_changing_members ||
      !std::ranges::is_permutation(leader->voters, shard.replicas, {}, &GroupMember::id)) {
    return make_error(ErrorCode::kBusy, "metadata shard {} is moving a replica", shard.id);
  }
  for (const MetaNodeId id : shard.replicas) {
    // The leader notices a restart only after a while, so the replica itself must agree.
    const GroupStatus* replica = find_replica_status(statuses, shard.id, id);
    if (replica == nullptr || replica->role == ReplicaRole::kRecovering ||
        replica->role == ReplicaRole::kLearner || replica->role == ReplicaRole::kStalled ||
        std::ranges::count(leader->lagging_members, id) > 0) {
      return make_error(ErrorCode::kBusy, "the replica of metadata shard {} on {} is down or catching up",
                        shard.id, find_meta_node(map, id)->name);
    }
  }
  return {};
}

}  // namespace

Task<Status> check_metadata_health(ClusterConnection& connection) {
  RIDGE_CO_TRY(co_await connection.refresh_map());
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  const std::vector<GetReplicaStatusReply> statuses = co_await get_replica_statuses(connection);
  for (const ShardInfo& shard : map->shards) RIDGE_CO_TRY(check_group_health(*map, shard, statuses));
  co_return {};
}

Task<Status> check_joining_nodes(ClusterConnection& connection, std::vector<Address> addresses) {
  const std::shared_ptr<const ClusterMap> map = connection.get_map();
  std::erase_if(addresses, [&](const Address& address) {
    return std::ranges::any_of(map->meta_nodes, [&](const MetaNodeInfo& node) {
      return node.address == address && !node.is_removed;
    });
  });
  std::vector<Task<Result<GetReplicaStatusReply>>> calls;
  calls.reserve(addresses.size());
  for (const Address& address : addresses) {
    calls.push_back(
        connection.get_rpc_client().call(address, kNodeRoute, GetReplicaStatusRequest{}, {.timeout = 2s}));
  }
  const std::vector<Result<GetReplicaStatusReply>> replies = co_await when_all(std::move(calls));
  for (size_t index = 0; index < replies.size(); ++index) {
    // Such a node has no service at kNodeRoute.
    if (!replies[index].has_error_code(ErrorCode::kNotLeader)) continue;
    co_return make_error(ErrorCode::kBusy, "the metadata node at {} has not joined yet",
                         format_address(addresses[index]));
  }
  co_return {};
}

Task<Status> check_storage_health(ClusterConnection& connection, std::vector<std::string> server_names,
                                  uint32_t target_count) {
  RIDGE_CO_ASSIGN(
      const GetClusterStatusReply status,
      co_await connection.call_shard(kRootShard, GetClusterStatusRequest{.should_refresh = true}));
  std::map<std::string, uint32_t> up_target_counts;
  uint64_t required_epoch = 0;
  for (const TargetReport& report : status.targets) {
    const TargetInfo* target = status.map.find_target(report.id);
    if (target == nullptr || target->state != TargetState::kUp || !report.is_reachable) continue;
    ++up_target_counts[get_server_name(status.map, report.id)];
    required_epoch = std::max(required_epoch, target->epoch);
  }
  const size_t server_count = server_names.size();
  std::erase_if(server_names,
                [&](const std::string& name) { return up_target_counts[name] >= target_count; });
  if (!server_names.empty()) {
    co_return make_error(ErrorCode::kUnreachable, "{} of {} storage servers are not up, among them {}",
                         server_names.size(), server_count, server_names.front());
  }
  RIDGE_CO_TRY(co_await connection.require_map_epoch(required_epoch));
  const std::vector<GetReplicaStatusReply> statuses =
      co_await get_replica_statuses(connection, required_epoch);
  if (std::ranges::any_of(statuses, [&](const auto& thread) { return thread.map_epoch < required_epoch; }))
    co_return make_error(ErrorCode::kBusy, "a metadata node does not have map epoch {} yet", required_epoch);
  co_return {};
}

}  // namespace ridge
