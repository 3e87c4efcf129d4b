#include "transfer/target_selector.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/media.h"

namespace ridge {
namespace {

bool try_add_domain(std::vector<const TargetInfo*>& candidates, const TargetInfo& target) {
  if (std::ranges::count(candidates, target.domain_id, &TargetInfo::domain_id) > 0) return false;
  candidates.push_back(&target);
  return true;
}

}  // namespace

WriteSet& TargetSelector::get_write_set(const TargetPreference& preference) {
  const auto get_set = [&](std::optional<PlacementGroupId> group_id) -> WriteSet& {
    return write_sets_
        .try_emplace({preference.pool_id, group_id}, connection_, monitor_, disks_, options_,
                     preference.pool_id, group_id)
        .first->second;
  };
  WriteSet& drifting_set = get_set(std::nullopt);
  if (!preference.group_id || drifting_set.try_adopt_group(*preference.group_id)) return drifting_set;
  return get_set(preference.group_id);
}

template <typename Predicate>
std::vector<const TargetInfo*> TargetSelector::draw_targets(
    std::span<const TargetId> excluded_target_ids, Predicate predicate,
    std::optional<PlacementGroupId> preferred_group_id) const {
  const absl::flat_hash_set<TargetId> excluded_ids(excluded_target_ids.begin(), excluded_target_ids.end());
  std::vector<const TargetInfo*> targets;
  for (const TargetInfo& target : connection_.get_map()->targets) {
    if (predicate(target) && is_target_writable(target) && !excluded_ids.contains(target.id))
      targets.push_back(&target);
  }
  std::ranges::shuffle(targets, get_runtime().get_random());
  std::ranges::stable_partition(
      targets, [&](const TargetInfo* target) { return !monitor_.is_domain_suspect(target->domain_id); });
  std::ranges::stable_partition(targets, [&](const TargetInfo* target) {
    return preferred_group_id ? target->group_id == *preferred_group_id
                              : !is_on_disk_tier(*connection_.get_map(), *target);
  });
  std::ranges::stable_partition(targets, [&](const TargetInfo* target) { return is_healthy(*target); });
  return targets;
}

std::vector<const TargetInfo*> TargetSelector::list_pool_candidates(
    const TargetPreference& preference, size_t unit_count, const ChunkPlacement& placement,
    std::span<const TargetId> excluded_target_ids) {
  const WriteSet& write_set = get_write_set(preference);
  std::vector<const TargetInfo*> candidates;
  size_t unused_domain_count = 0;
  const auto add_candidate = [&](const TargetInfo& target) {
    unused_domain_count += try_add_domain(candidates, target) && !placement.uses_domain(target.domain_id);
    return unused_domain_count >= unit_count;
  };
  const bool has_enough_members = write_set.visit_members([&](const TargetInfo& target) {
    return std::ranges::count(excluded_target_ids, target.id) == 0 &&
           !monitor_.is_domain_suspect(target.domain_id) && add_candidate(target);
  });
  if (has_enough_members) return candidates;

  const MoveDestination limit{preference.pool_id,
                              preference.requires_group ? write_set.get_group_id() : std::nullopt};
  const auto is_eligible = [&](const TargetInfo& target) {
    return limit.contains(target) && (preference.pool_fallback != PoolFallback::kFirst || is_healthy(target));
  };
  for (const TargetInfo* target : draw_targets(excluded_target_ids, is_eligible, write_set.get_group_id())) {
    if (add_candidate(*target)) break;
  }
  return candidates;
}

std::vector<const TargetInfo*> TargetSelector::list_candidates(
    const TargetPreference& preference, std::span<const UnitSlot> slots, const ChunkPlacement& placement,
    std::span<const TargetId> excluded_target_ids) {
  std::vector<const TargetInfo*> candidates =
      list_pool_candidates(preference, slots.size(), placement, excluded_target_ids);
  if (preference.pool_fallback == PoolFallback::kNever || connection_.get_map()->pools.size() < 2 ||
      placement.match_targets(slots, candidates))
    return candidates;
  const auto is_fallback = [&](const TargetInfo& target) {
    return target.pool_id != preference.pool_id || preference.pool_fallback == PoolFallback::kFirst;
  };
  for (const TargetInfo* target : draw_targets(excluded_target_ids, is_fallback, std::nullopt)) {
    if (!try_add_domain(candidates, *target) || !placement.match_targets(slots, candidates)) continue;
    RIDGE_RECORD_BRANCH("blob placed in another pool");
    break;
  }
  return candidates;
}

std::vector<TargetId> TargetSelector::list_alternatives(TargetPreference preference, size_t count,
                                                        const ChunkPlacement& placement,
                                                        std::span<const TargetId> excluded_target_ids) {
  preference.requires_group = true;
  std::vector<TargetId> target_ids;
  for (const TargetInfo* target : list_pool_candidates(preference, count, placement, excluded_target_ids)) {
    if (is_healthy(*target) && !placement.uses_domain(target->domain_id)) target_ids.push_back(target->id);
  }
  return target_ids;
}

}  // namespace ridge
