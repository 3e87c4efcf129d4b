#include "layout/cluster_map.h"

#include <absl/container/flat_hash_set.h>

namespace ridge {

std::string get_server_name(const ClusterMap& map, TargetId target_id) {
  const TargetInfo* target = map.find_target(target_id);
  if (target == nullptr || to_integer(target->server_id) - 1 >= map.servers.size()) {
    return fmt::format("target-{}", target_id);
  }
  return map.servers[to_integer(target->server_id) - 1].name;
}

std::string_view get_health_name(TargetHealth health) {
  if (health == TargetHealth::kHealthy) return "healthy";
  return health == TargetHealth::kSlow ? "slow" : "half-connected";
}

bool is_target_writable(const TargetInfo& target) {
  return target.state == TargetState::kUp && !target.is_draining;
}

bool is_target_usable(const TargetInfo& target) {
  return target.state != TargetState::kFailed && !target.is_draining;
}

uint32_t count_usable_domains(const ClusterMap& map) {
  absl::flat_hash_set<DomainId> domain_ids;
  for (const TargetInfo& target : map.targets) {
    if (is_target_usable(target)) domain_ids.insert(target.domain_id);
  }
  return static_cast<uint32_t>(domain_ids.size());
}

}  // namespace ridge
