#include "cluster/conversion_plan.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/simulation_hooks.h"
#include "layout/editor.h"
#include "layout/pools.h"
#include "layout/replacements.h"

namespace ridge {
namespace {

// What it takes to reuse a data mirror, cheapest first.
enum class Reuse : uint8_t { kWithNosyncParity, kAsItIs, kWithoutParity, kWithNewParity, kImpossible };

Reuse assess_reuse(const FileLayout& layout, MirrorId mirror_id, Geometry geometry) {
  const Mirror* parity = find_parity_mirror(layout, mirror_id);
  if (parity == nullptr) return geometry.has_parity() ? Reuse::kWithNewParity : Reuse::kAsItIs;
  if (!geometry.has_parity()) return parity->is_nosync ? Reuse::kWithNosyncParity : Reuse::kWithoutParity;
  return parity->geometry == geometry && !parity->is_nosync ? Reuse::kAsItIs : Reuse::kImpossible;
}

MirrorChange make_removal(MirrorId mirror_id) {
  return {.action = MirrorAction::kDelete, .mirror_id = mirror_id, .should_require_synchronized = true};
}

bool is_converted(const Mirror& mirror) { return mirror.kind == MirrorKind::kData && !mirror.is_nosync; }

Geometry get_synchronized_geometry(const FileLayout& layout, MirrorId mirror_id) {
  const Mirror* parity = find_parity_mirror(layout, mirror_id);
  return parity == nullptr || parity->is_nosync ? Geometry{} : parity->geometry;
}

// Descending, with one count for each data mirror without nosync.
std::vector<uint32_t> list_parity_counts(const FileLayout& layout) {
  std::vector<uint32_t> counts;
  for (const Mirror& mirror : layout.mirrors) {
    if (is_converted(mirror))
      counts.push_back(get_synchronized_geometry(layout, mirror.id).parity_unit_count);
  }
  std::ranges::sort(counts, std::greater());
  return counts;
}

// Models the shard's change, as far as plans and the required failure domains depend on it.
void apply_addition(FileLayout& layout, const MirrorChange& addition) {
  const auto add_parity = [&](MirrorId source_mirror_id) {
    if (!addition.geometry.has_parity()) return;
    layout.mirrors.push_back({.id = MirrorId{layout.next_mirror_id++},
                              .kind = MirrorKind::kParity,
                              .source_mirror_id = source_mirror_id,
                              .geometry = addition.geometry});
  };
  if (addition.action == MirrorAction::kAddParity) add_parity(addition.mirror_id);
  for (uint32_t index = 0; index < addition.count; ++index) {
    layout.mirrors.push_back(
        {.id = MirrorId{layout.next_mirror_id++}, .pool_id = addition.pool_id.value_or(kDefaultPool)});
    add_parity(layout.mirrors.back().id);
  }
}

bool can_place_additions(FileLayout layout, std::span<const MirrorChange> additions, const ClusterMap& map) {
  for (const MirrorChange& addition : additions) {
    if (addition.action == MirrorAction::kSetSyncMode) continue;
    apply_addition(layout, addition);
    if (std::cmp_greater(std::ranges::count(layout.mirrors, MirrorKind::kData, &Mirror::kind),
                         kMaxDataMirrorCount) ||
        !check_pool_placement(layout, get_mirror_pool(layout, layout.mirrors.back()), map))
      return false;
  }
  return true;
}

// True if `layout` has as many data mirrors, each with as much parity, as before or after the conversion.
bool has_enough_redundancy(const FileLayout& layout, const ConversionGoal& goal) {
  std::vector<uint32_t> final_counts(goal.mirrors.size());
  std::ranges::transform(goal.mirrors, final_counts.begin(),
                         [](const auto& mirror) { return mirror.geometry.parity_unit_count; });
  std::ranges::sort(final_counts, std::greater());
  const std::vector<uint32_t> counts = list_parity_counts(layout);
  const auto is_covered = [&](const std::vector<uint32_t>& required_counts) {
    return std::ranges::mismatch(required_counts, counts, std::less_equal()).in1 == required_counts.end();
  };
  return is_covered(goal.initial_parity_counts) || is_covered(final_counts);
}

// Gives each data mirror that `plan` removes to an addition, if possible to its own new mirror with the same
// parity. The mirrors of an interrupted conversion then still tell the count and parity from before it.
void assign_replaced_mirrors(const FileLayout& layout, ConversionPlan& plan) {
  if (plan.additions.empty()) return;
  for (const MirrorChange& removal : plan.removals) {
    const Mirror& mirror = *find_mirror(layout, removal.mirror_id);
    if (mirror.kind != MirrorKind::kData || find_replacement(layout, mirror) != nullptr) continue;
    const auto get_rank = [&](const MirrorChange& addition) {
      return std::pair(addition.replaced_mirror_ids.size() >= addition.count,
                       addition.geometry != get_synchronized_geometry(layout, mirror.id));
    };
    std::ranges::min_element(plan.additions, {}, get_rank)->replaced_mirror_ids.push_back(mirror.id);
  }
}

Result<ConversionPlan> list_changes(const FileLayout& layout, const ConversionGoal& goal) {
  struct Candidate {
    MirrorId mirror_id{};
    PoolId pool_id{};
    Reuse reuse = Reuse::kImpossible;      // If it is not reused, the cheapest one in any pool.
    std::optional<Geometry> new_geometry;  // Set if it is reused.
  };
  std::vector<Candidate> candidates;
  for (const Mirror& mirror : layout.mirrors) {
    if (!is_converted(mirror)) continue;
    Candidate& candidate = candidates.emplace_back(Candidate{mirror.id, mirror.pool_id});
    for (const auto& goal_mirror : goal.mirrors)
      candidate.reuse = std::min(candidate.reuse, assess_reuse(layout, mirror.id, goal_mirror.geometry));
  }
  std::vector<ConversionGoal::DataMirror> missing_mirrors = goal.mirrors;
  for (const Reuse reuse :
       {Reuse::kWithNosyncParity, Reuse::kAsItIs, Reuse::kWithoutParity, Reuse::kWithNewParity}) {
    for (Candidate& candidate : candidates) {
      const auto match = std::ranges::find_if(missing_mirrors, [&](const auto& mirror) {
        return mirror.pool_id == candidate.pool_id &&
               assess_reuse(layout, candidate.mirror_id, mirror.geometry) == reuse;
      });
      if (candidate.new_geometry || match == missing_mirrors.end()) continue;
      candidate.reuse = reuse;
      candidate.new_geometry = match->geometry;
      missing_mirrors.erase(match);
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::reuse);

  ConversionPlan plan;
  for (const Candidate& candidate : candidates) {
    const Mirror* parity = find_parity_mirror(layout, candidate.mirror_id);
    if (!candidate.new_geometry) {
      if (parity != nullptr && parity->is_nosync) {
        return make_error(
            ErrorCode::kRefused,
            "the conversion would delete mirror {} and its parity mirror {}, which has the nosync "
            "flag; clear the flag or delete that mirror first",
            candidate.mirror_id, parity->id);
      }
      plan.removals.push_back(make_removal(candidate.mirror_id));
    } else if (candidate.reuse == Reuse::kWithoutParity && parity != nullptr) {
      plan.removals.push_back(make_removal(parity->id));
    } else if (candidate.reuse == Reuse::kWithNewParity) {
      plan.additions.push_back({.action = MirrorAction::kAddParity,
                                .mirror_id = candidate.mirror_id,
                                .geometry = *candidate.new_geometry});
    }
  }
  // A mirror that loses its parity may need the failure domain of a surplus one.
  std::ranges::stable_partition(plan.removals, [&](const MirrorChange& removal) {
    return find_mirror(layout, removal.mirror_id)->kind == MirrorKind::kData;
  });
  while (!missing_mirrors.empty()) {
    const ConversionGoal::DataMirror first = missing_mirrors.front();
    const size_t count = std::erase_if(missing_mirrors, [&](const auto& mirror) {
      return mirror.pool_id == first.pool_id && mirror.geometry == first.geometry;
    });
    plan.additions.push_back({.action = MirrorAction::kAddDataMirrors,
                              .count = static_cast<uint32_t>(count),
                              .geometry = first.geometry,
                              .pool_id = first.pool_id});
  }
  assign_replaced_mirrors(layout, plan);
  if (goal.sync_mode && layout.sync_mode != *goal.sync_mode)
    plan.additions.push_back({.action = MirrorAction::kSetSyncMode, .sync_mode = *goal.sync_mode});
  return plan;
}

// Returns the refusal that the shard would give a removal of `plan` for a lack of failure domains.
Status check_removal_placement(FileLayout layout, const ConversionPlan& plan, const ClusterMap& map) {
  for (const MirrorChange& addition : plan.additions) apply_addition(layout, addition);
  for (const MirrorChange& removal : plan.removals) {
    if (const Mirror& mirror = *find_mirror(layout, removal.mirror_id); mirror.kind == MirrorKind::kParity)
      RIDGE_TRY(check_placement_without_parity(layout, mirror, map));
    remove_mirror(layout, removal.mirror_id);
  }
  return {};
}

// A goal that only undoes an unfinished conversion needs no such step: it ends with the last replacement.
std::optional<MirrorChange> make_reset_step(const FileLayout& layout, const ConversionPlan& plan) {
  const auto is_removed = [&](const Mirror& mirror) {
    return std::ranges::count(plan.removals, mirror.id, &MirrorChange::mirror_id) > 0;
  };
  MirrorId kept_mirror_id{};
  size_t undone_count = 0;
  for (const Mirror& mirror : layout.mirrors) {
    const Mirror* replacement = find_replacement(layout, mirror);
    if (replacement == nullptr || !is_converted(mirror) || is_removed(mirror)) continue;
    kept_mirror_id = mirror.id;
    undone_count += is_removed(*replacement);
  }
  if (kept_mirror_id == MirrorId{} || undone_count == plan.goal.mirrors.size() ||
      RIDGE_IS_BUG_PLANTED("replacement-outlives-conversion"))
    return std::nullopt;
  return MirrorChange{
      .action = MirrorAction::kSetFlags, .mirror_id = kept_mirror_id, .flags = {.is_nosync = false}};
}

// Prefers an addition. Returns nothing if none can be placed and no removal is safe.
std::optional<MirrorChange> choose_incremental_step(const FileLayout& layout, const ConversionPlan& plan,
                                                    const ConversionGoal& goal, const ClusterMap& map) {
  for (MirrorChange addition : plan.additions) {
    if (addition.count > 1 && addition.replaced_mirror_ids.size() > 1) addition.replaced_mirror_ids.resize(1);
    addition.count = std::min(addition.count, 1U);
    if (addition.action != MirrorAction::kSetSyncMode &&
        can_place_additions(layout, std::span(&addition, 1), map))
      return addition;
  }
  for (const MirrorChange& removal : plan.removals) {
    if (find_mirror(layout, removal.mirror_id)->kind != MirrorKind::kData) continue;
    FileLayout remainder = layout;
    remove_mirror(remainder, removal.mirror_id);
    if (has_enough_redundancy(remainder, goal)) return removal;
  }
  return std::nullopt;
}

// Each data mirror keeps its parity. It also keeps its pool, as far as `policy` names that.
Result<std::vector<ConversionGoal::DataMirror>> assign_pools(FileLayout layout, const Policy& policy,
                                                             const ClusterMap& map) {
  std::vector<PoolId> unassigned_pool_ids(policy.data_mirror_count);
  for (size_t index = 0; index < unassigned_pool_ids.size(); ++index)
    unassigned_pool_ids[index] = get_policy_pool(policy, index);
  std::vector<Mirror*> moved_mirrors;
  for (Mirror& mirror : layout.mirrors) {
    if (!is_converted(mirror)) continue;
    if (const auto entry = std::ranges::find(unassigned_pool_ids, mirror.pool_id);
        entry != unassigned_pool_ids.end())
      unassigned_pool_ids.erase(entry);
    else
      moved_mirrors.push_back(&mirror);
  }
  for (size_t index = 0; index < moved_mirrors.size(); ++index)
    moved_mirrors[index]->pool_id = unassigned_pool_ids[index];
  for (const PoolId pool_id : unassigned_pool_ids) RIDGE_TRY(check_pool_placement(layout, pool_id, map));
  std::vector<ConversionGoal::DataMirror> mirrors;
  for (const Mirror& mirror : layout.mirrors) {
    if (is_converted(mirror))
      mirrors.push_back({mirror.pool_id, get_synchronized_geometry(layout, mirror.id)});
  }
  return mirrors;
}

}  // namespace

Result<ConversionGoal> make_conversion_goal(FileLayout layout, Policy policy,
                                            const ConversionOptions& options, const ClusterMap& map) {
  for (const FileLayout old_layout = layout; const Mirror& mirror : old_layout.mirrors) {
    if (is_converted(mirror) && find_replacement(old_layout, mirror) != nullptr)
      remove_mirror(layout, mirror.replacement_id);
  }
  ConversionGoal goal{.initial_parity_counts = list_parity_counts(layout)};
  if (!options.should_keep_sync_mode) goal.sync_mode = policy.sync_mode;
  if (options.should_keep_mirrors) {
    policy.data_mirror_count = static_cast<uint32_t>(goal.initial_parity_counts.size());
    policy.geometry = {};
  }
  if (options.should_keep_pools) {
    policy.pool_ids.clear();
    for (const Mirror& mirror : layout.mirrors) {
      if (is_converted(mirror)) policy.pool_ids.push_back(mirror.pool_id);
    }
    policy.pool_ids.resize(policy.data_mirror_count, get_policy_pool(policy, policy.data_mirror_count));
  }
  if (options.should_keep_mirrors) {
    RIDGE_TRY(validate_policy(policy, UINT32_MAX));
    RIDGE_ASSIGN(goal.mirrors, assign_pools(layout, policy, map));
    return goal;
  }
  RIDGE_TRY(check_policy_placement(policy, map));
  for (size_t index = 0; index < policy.data_mirror_count; ++index)
    goal.mirrors.push_back({get_policy_pool(policy, index), policy.geometry});
  return goal;
}

Result<ConversionPlan> plan_conversion(const FileLayout& layout, const ConversionGoal& goal,
                                       const ClusterMap& map) {
  RIDGE_ASSIGN(ConversionPlan plan, list_changes(layout, goal));
  plan.goal = goal;
  plan.reset_step = make_reset_step(layout, plan);
  // All steps are simulated, so that a conversion that cannot finish deletes nothing. Each one adds a missing
  // mirror or removes a surplus one, so the loop ends.
  FileLayout future_layout = layout;
  std::optional<MirrorChange> first_step;
  ConversionPlan rest = plan;
  while (!can_place_additions(future_layout, rest.additions, map)) {
    const std::optional<MirrorChange> step = choose_incremental_step(future_layout, rest, goal, map);
    if (!step) return plan;  // The shard refuses an addition, and names the cause.
    if (!first_step) first_step = step;
    if (step->action == MirrorAction::kDelete)
      remove_mirror(future_layout, step->mirror_id);
    else
      apply_addition(future_layout, *step);
    RIDGE_ASSIGN(rest, list_changes(future_layout, goal));
  }
  RIDGE_TRY(check_removal_placement(std::move(future_layout), rest, map));
  plan.incremental_step = first_step;
  return plan;
}

}  // namespace ridge
