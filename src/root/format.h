#pragma once

#include <string>
#include <vector>

#include "layout/cluster_map.h"

namespace ridge {

inline constexpr uint32_t kMaxMetaThreadCount = 64;
inline constexpr uint32_t kMaxReplicaCount = 9;

struct InitialMetaNode {
  std::string name;
  Address address;  // Of thread 0. Thread i listens on port + i.
};

// What is fixed when a cluster is formatted. Every initial metadata node must get the same values.
struct ClusterFormat {
  std::vector<InitialMetaNode> meta_nodes;
  // The number of failure domains that the cluster starts with. It selects the root directory's policy.
  uint32_t domain_count = 1;
  uint32_t thread_count = 4;
  // 0 means get_balanced_shard_count() for six times the nodes, but above 256 only that for the nodes.
  uint32_t shard_count = 0;
  // Of each group, while there are that many nodes. 0 means 5 with five or more nodes, and otherwise 3.
  uint32_t replica_count = 0;
  // Set by complete_format(). Otherwise the count follows the number of nodes.
  bool is_replica_count_fixed = false;
};

inline uint32_t get_default_replica_count(size_t node_count) { return node_count >= 5 ? 5 : 3; }

// Two for each thread of each node, and at least 16.
uint32_t get_balanced_shard_count(uint32_t node_count, uint32_t thread_count);

// Checks the limits, and replaces the zeros.
Result<ClusterFormat> complete_format(ClusterFormat format);

// Returns the map at epoch 1. `format` is a result of complete_format().
ClusterMap make_initial_map(const ClusterFormat& format, uint64_t cluster_id);

// Names of nodes and failure domains have 1 to 255 printable ASCII characters other than space.
Status validate_node_name(std::string_view name);

Status validate_meta_address(const Address& address, uint32_t thread_count);

}  // namespace ridge
