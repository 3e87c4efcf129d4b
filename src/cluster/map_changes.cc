#include "cluster/map_changes.h"

#include <algorithm>

namespace ridge {
namespace {

template <typename Entry>
Status apply_entries(std::vector<Entry>& entries, std::vector<Entry>& changes, uint32_t first_id) {
  for (Entry& change : changes) {
    const uint32_t index = to_integer(change.id) - first_id;
    if (index > entries.size())
      return make_error(ErrorCode::kProtocol, "the cluster map has a gap before id {}", change.id);
    if (index == entries.size()) entries.emplace_back();
    entries[index] = std::move(change);
  }
  return {};
}

bool is_consistent(const ClusterMap& map) {
  const auto has_node = [&](MetaNodeId id) { return find_meta_node(map, id) != nullptr; };
  const auto has_replicas = [&](const ShardInfo& shard) {
    return !shard.replicas.empty() && std::ranges::all_of(shard.replicas, has_node);
  };
  const auto has_server = [&](const TargetInfo& target) {
    return to_integer(target.server_id) - 1 < map.servers.size();
  };
  return map.meta_thread_count > 0 && !map.shards.empty() && std::ranges::all_of(map.shards, has_replicas) &&
         std::ranges::all_of(map.targets, has_server);
}

}  // namespace

Result<ClusterMap> apply_map_changes(ClusterMap map, ClusterMap changes) {
  map.epoch = changes.epoch;
  map.cluster_id = changes.cluster_id;
  map.meta_thread_count = changes.meta_thread_count;
  map.format_version = changes.format_version;
  map.pools = std::move(changes.pools);
  for (MetaNodeInfo& change : changes.meta_nodes) {
    auto node = std::ranges::lower_bound(map.meta_nodes, change.id, {}, &MetaNodeInfo::id);
    if (node == map.meta_nodes.end() || node->id != change.id) node = map.meta_nodes.emplace(node);
    *node = std::move(change);
  }
  RIDGE_TRY(apply_entries(map.shards, changes.shards, 0));
  RIDGE_TRY(apply_entries(map.servers, changes.servers, 1));
  RIDGE_TRY(apply_entries(map.targets, changes.targets, 1));
  if (!is_consistent(map))
    return make_error(ErrorCode::kProtocol, "the cluster map of epoch {} is inconsistent", map.epoch);
  return map;
}

const MetaNodeInfo* find_meta_node(const ClusterMap& map, MetaNodeId id) {
  const auto node = std::ranges::lower_bound(map.meta_nodes, id, {}, &MetaNodeInfo::id);
  return node != map.meta_nodes.end() && node->id == id ? &*node : nullptr;
}

const MetaNodeInfo* find_meta_node(const ClusterMap& map, const Address& thread_address) {
  const auto node = std::ranges::find_if(map.meta_nodes, [&](const MetaNodeInfo& candidate) {
    return (!candidate.is_removed || candidate.is_up) && candidate.address.host == thread_address.host &&
           static_cast<uint32_t>(thread_address.port - candidate.address.port) < map.meta_thread_count;
  });
  return node == map.meta_nodes.end() ? nullptr : &*node;
}

Address get_thread_address(Address node_address, uint32_t thread_index) {
  node_address.port += thread_index;
  return node_address;
}

Address get_replica_address(const ClusterMap& map, const MetaNodeInfo& node, ShardId shard_id) {
  return get_thread_address(node.address, to_integer(shard_id) % map.meta_thread_count);
}

std::vector<Address> get_replica_addresses(const ClusterMap& map, ShardId shard_id) {
  std::vector<Address> addresses;
  for (const MetaNodeId id : map.shards[to_integer(shard_id)].replicas)
    addresses.push_back(get_replica_address(map, *find_meta_node(map, id), shard_id));
  return addresses;
}

}  // namespace ridge
