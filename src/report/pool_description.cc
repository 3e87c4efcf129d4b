#include "report/pool_description.h"

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "layout/media.h"
#include "layout/pools.h"
#include "layout/relocation.h"
#include "report/server_summary.h"

namespace ridge {
namespace {

using ServersByGroup = std::map<PlacementGroupId, std::set<ServerId>>;

ServersByGroup list_group_servers(const ClusterMap& map, PoolId pool_id) {
  ServersByGroup groups;
  for (const TargetInfo& target : map.targets) {
    if (target.pool_id == pool_id && target.state != TargetState::kFailed)
      groups[target.group_id].insert(target.server_id);
  }
  return groups;
}

// `counts[n]` is the number of ways to choose n servers. Adds `server_count` servers, of which at most
// `max_chosen_count` may be chosen.
void add_servers(std::vector<double>& counts, size_t server_count, size_t max_chosen_count) {
  for (size_t total = counts.size() - 1; total > 0; --total) {
    double combination_count = 1;
    for (size_t chosen = 1; chosen <= std::min({total, server_count, max_chosen_count}); ++chosen) {
      combination_count *= static_cast<double>(server_count + 1 - chosen) / static_cast<double>(chosen);
      counts[total] += combination_count * counts[total - chosen];
    }
  }
}

// Returns the chance that one of `groups` loses more than `tolerance` servers.
double compute_pool_probability(const ClusterMap& map, const ServersByGroup& groups, uint32_t tolerance,
                                uint32_t loss_count) {
  std::set<ServerId> server_ids;
  for (const TargetInfo& target : map.targets) {
    if (target.state != TargetState::kFailed) server_ids.insert(target.server_id);
  }
  std::vector<double> all_counts(std::min<size_t>(loss_count, server_ids.size()) + 1);
  all_counts.front() = 1;
  std::vector<double> safe_counts = all_counts;
  add_servers(all_counts, server_ids.size(), loss_count);
  for (const auto& [group_id, members] : groups) {
    add_servers(safe_counts, members.size(), tolerance);
    for (const ServerId server_id : members) server_ids.erase(server_id);
  }
  add_servers(safe_counts, server_ids.size(), loss_count);
  return std::max(1 - safe_counts.back() / all_counts.back(), 0.0);
}

}  // namespace

std::vector<Json> list_pool_rows(const GetClusterStatusReply& status) {
  std::vector<Json> rows;
  for (const PoolInfo& pool : status.map.pools) {
    StorageSummary summary;
    bool is_disk_tier = false;
    for (size_t index = 0; index < status.targets.size(); ++index) {
      const TargetInfo& target = status.map.targets.at(index);
      if (target.pool_id != pool.id) continue;
      summary.add_target(target, status.targets[index]);
      is_disk_tier |= is_on_disk_tier(status.map, target) && target.state != TargetState::kFailed;
    }
    rows.push_back({{"name", pool.name},
                    {"target_count", summary.up_target_count + summary.down_target_count},
                    {"capacity_bytes", summary.capacity_bytes},
                    {"stored_bytes", summary.stored_bytes},
                    {"available_bytes", summary.available_bytes},
                    {"media", is_disk_tier ? "disk" : "flash"},
                    {"rotational", is_pool_rotational(status.map, pool.id)},
                    {"domain_count", count_usable_domains(status.map, pool.id)},
                    {"placement_group_count", list_group_servers(status.map, pool.id).size()},
                    {"default", pool.id == kDefaultPool}});
  }
  return rows;
}

double compute_loss_probability(const ClusterMap& map, const Policy& policy, uint32_t loss_count) {
  // The mirrors of every pool must be lost.
  const FileLayout layout = make_file_layout(policy);
  double probability = 1;
  for (const PoolId pool_id : list_synchronized_pools(layout)) {
    const uint32_t mirror_count =
        std::ranges::count(select_pool_mirrors(layout, pool_id).mirrors, MirrorKind::kData, &Mirror::kind);
    const Geometry geometry = policy.geometry;
    ServersByGroup groups = list_group_servers(map, pool_id);
    // So many units may be anywhere in the pool without being displaced.
    if (size_t{mirror_count} * (geometry.data_unit_count + geometry.parity_unit_count) >
        kMaxGroupedUnitCount) {
      for (auto& [group_id, members] : std::exchange(groups, {})) groups[{}].merge(members);
    }
    // Two stripes may share failure domains, so the parity counts once.
    const uint32_t tolerance = geometry.parity_unit_count + mirror_count - 1;
    probability = std::min(probability, compute_pool_probability(map, groups, tolerance, loss_count));
  }
  return probability;
}

}  // namespace ridge
