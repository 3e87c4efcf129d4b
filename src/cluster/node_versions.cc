#include "cluster/node_versions.h"

#include <algorithm>
#include <set>

#include "base/simulation_hooks.h"

namespace ridge {

std::vector<NodeVersion> list_node_versions(const ClusterMap& map) {
  std::vector<NodeVersion> nodes;
  for (const MetaNodeInfo& node : map.meta_nodes) {
    if (!node.is_removed || node.is_up) nodes.push_back({node.name, node.max_format_version});
  }
  std::set<ServerId> server_ids;
  for (const TargetInfo& target : map.targets) {
    if (target.state == TargetState::kDown && RIDGE_IS_BUG_PLANTED("upgrade-ignores-down-servers")) continue;
    if (target.state == TargetState::kFailed || !server_ids.insert(target.server_id).second) continue;
    const ServerInfo& server = map.servers[to_integer(target.server_id) - 1];
    nodes.push_back({server.name, server.max_format_version});
  }
  return nodes;
}

std::vector<std::string> list_older_nodes(const ClusterMap& map, uint32_t format_version) {
  std::vector<std::string> names;
  for (NodeVersion& node : list_node_versions(map)) {
    if (node.max_format_version < format_version) names.push_back(std::move(node.name));
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace ridge
