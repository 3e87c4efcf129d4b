#pragma once

#include "layout/cluster_map.h"

namespace ridge {

struct NodeVersion {
  std::string name;
  uint32_t max_format_version = 0;
};

// Returns the nodes that must support a format version before the cluster uses it. One that is only down
// counts. A removed or failed one must register again, which checks its version.
std::vector<NodeVersion> list_node_versions(const ClusterMap& map);

// Returns the sorted names of those of list_node_versions() that do not support `format_version`.
std::vector<std::string> list_older_nodes(const ClusterMap& map, uint32_t format_version);

}  // namespace ridge
