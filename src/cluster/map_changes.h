#pragma once

#include "base/result.h"
#include "layout/cluster_map.h"

namespace ridge {

// Returns `map` with the entries of GetMapReply::changes, or kProtocol if the result would be inconsistent.
Result<ClusterMap> apply_map_changes(ClusterMap map, ClusterMap changes);

// Returns null if the map does not have the node.
const MetaNodeInfo* find_meta_node(const ClusterMap& map, MetaNodeId id);
// Returns null if no node has a thread at `thread_address`.
const MetaNodeInfo* find_meta_node(const ClusterMap& map, const Address& thread_address);

// Returns the address of a node's thread from that of its thread 0.
Address get_thread_address(Address node_address, uint32_t thread_index);

// Returns the address of the thread of `node` that runs the shard.
Address get_replica_address(const ClusterMap& map, const MetaNodeInfo& node, ShardId shard_id);

// Returns those addresses for the shard's replicas, the preferred leader first. The map has the shard.
std::vector<Address> get_replica_addresses(const ClusterMap& map, ShardId shard_id);

}  // namespace ridge
