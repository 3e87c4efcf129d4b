#include "layout/resync_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/copy_plan.h"
#include "layout/domain_assignment.h"
#include "layout/health.h"
#include "layout/overlap.h"
#include "layout/placement.h"
#include "layout/pools.h"
#include "layout/relocation.h"
#include "layout/sources.h"

namespace ridge {
namespace {

bool has_lost_blob(const ChunkCopy& copy, const ClusterMap& map) {
  return has_blob(copy, [&](const BlobRef& blob) { return is_blob_lost(blob, map); });
}

bool has_lost_current_blob(const Chunk& chunk, const ClusterMap& map) {
  return std::ranges::any_of(chunk.copies, [&](const ChunkCopy& copy) {
    return copy.generation == chunk.generation && has_lost_blob(copy, map);
  });
}

bool is_copy_striped(const ChunkCopy& copy) {
  return !copy.layers.empty() && copy.layers.back().units.size() > 1;
}

// The ranges of layers that no copy can supply. As isolate_layer() depends only on a layer's generation and
// ranges, the mirrors and snapshots of a layer share one entry.
class LostRangeCache {
 public:
  LostRangeCache(const Chunk& chunk, const ClusterMap& map) : chunk_(chunk), map_(map) {}

  // `layer` belongs to the chunk. The result is valid until the next call.
  const RangeList& get_lost_ranges(const Layer& layer) {
    for (const auto& [other, lost_ranges] : entries_) {
      if (other->generation == layer.generation && other->ranges == layer.ranges) return lost_ranges;
    }
    return entries_.emplace_back(&layer, find_lost_ranges(isolate_layer(chunk_, layer), map_)).second;
  }

 private:
  const Chunk& chunk_;
  const ClusterMap& map_;
  std::vector<std::pair<const Layer*, RangeList>> entries_;
};

// Adds the blobs of `copy` that must be replaced and whose bytes have a source.
void plan_replacements(LostRangeCache& cache, const ChunkCopy& copy, const ClusterMap& map,
                       const ResyncScope& scope, ResyncPlan& plan) {
  std::vector<BlobId>& blob_ids = plan.replaced_blob_ids;
  for (const Layer& layer : copy.layers) {
    if (plan.rewrites_layer(copy.mirror_id, layer)) continue;
    const auto has_source = [&](size_t unit_index) {
      const RangeList& lost_ranges = cache.get_lost_ranges(layer);
      const bool is_parity = unit_index >= layer.units.size();
      return intersect_ranges(lost_ranges, is_parity ? layer.ranges : get_unit_offsets(layer, unit_index))
          .empty();
    };
    size_t unit_index = 0;
    visit_blobs(layer, [&](const BlobRef& blob) {
      const TargetInfo* target = map.find_target(blob.target_id);
      const bool must_move = (target != nullptr && target->is_draining) ||
                             std::ranges::count(scope.evacuated_target_ids, blob.target_id) > 0;
      // kUnsavedBlob has no checksum to rebuild it by, so its copy is written anew.
      if (blob != kUnsavedBlob && (is_blob_lost(blob, map) ? has_source(unit_index) : must_move) &&
          std::ranges::count(blob_ids, blob.blob_id) == 0) {
        blob_ids.push_back(blob.blob_id);
      }
      ++unit_index;
    });
  }
}

void plan_all_replacements(const Chunk& chunk, const ClusterMap& map, const ResyncScope& scope,
                           ResyncPlan& plan) {
  plan.replaced_blob_ids.clear();
  LostRangeCache cache(chunk, map);
  for (const ChunkCopy& copy : chunk.copies) plan_replacements(cache, copy, map, scope, plan);
  // Resync usually releases the copies of snapshots. If they remain, a plan that only repairs has them.
  if (!plan.copies.empty()) return;
  for (const auto* copies : {&chunk.retained_copies, &chunk.candidate_copies}) {
    for (const ChunkCopy& copy : *copies) plan_replacements(cache, copy, map, scope, plan);
  }
}

void plan_moves_of_misplaced_blobs(const Chunk& chunk, const ClusterMap& map, ResyncPlan& plan) {
  for (const BlobId blob_id : find_misplaced_blobs(chunk, plan, map))
    plan.replaced_blob_ids.push_back(blob_id);
}

// The reason to replace a blob, most urgent first.
enum class ReplacementRank : uint8_t {
  kLostInWritableDomain,  // No other blob may take that domain while this one stays lost.
  kLost,
  kMayReturn,  // Only the failure delay has failed its target.
  kIntact,
};

ReplacementRank get_replacement_rank(const BlobRef& blob, const ClusterMap& map) {
  const TargetInfo* target = map.find_target(blob.target_id);
  if (target == nullptr || !is_blob_lost(blob, map)) return ReplacementRank::kIntact;
  const bool is_domain_writable = std::ranges::any_of(map.targets, [&](const TargetInfo& other) {
    return other.domain_id == target->domain_id && is_target_writable(other);
  });
  if (is_domain_writable) return ReplacementRank::kLostInWritableDomain;
  return blob.is_missing || target->is_declared_lost ? ReplacementRank::kLost : ReplacementRank::kMayReturn;
}

// A worker replaces blobs in the plan's order, so the first ones get the free domains if those are too few. A
// replacement deletes the old blob, which gains nothing if that is intact or its server returns.
void sort_replacements(const Chunk& chunk, const ClusterMap& map, ResyncPlan& plan) {
  if (plan.replaced_blob_ids.size() < 2) return;
  absl::flat_hash_map<std::pair<TargetId, bool>, ReplacementRank> target_ranks;
  absl::flat_hash_map<BlobId, ReplacementRank> ranks;
  visit_blobs(chunk, [&](const BlobRef& blob) {
    const auto [entry, is_new] = target_ranks.try_emplace(std::pair(blob.target_id, blob.is_missing));
    if (is_new) entry->second = get_replacement_rank(blob, map);
    ranks[blob.blob_id] = entry->second;
  });
  std::ranges::stable_sort(plan.replaced_blob_ids, {}, [&](BlobId blob_id) { return ranks.at(blob_id); });
}

// Returns one target that satisfies `predicate` for each of up to `limit` domains.
std::vector<const TargetInfo*> list_domain_representatives(const ClusterMap& map, size_t limit,
                                                           bool (*predicate)(const TargetInfo&)) {
  std::vector<const TargetInfo*> targets;
  for (const TargetInfo& target : map.targets) {
    if (targets.size() == limit) break;
    if (predicate(target) && std::ranges::count(targets, target.domain_id, &TargetInfo::domain_id) == 0) {
      targets.push_back(&target);
    }
  }
  return targets;
}

// True if replacing single blobs cannot restore a current copy but writing it anew can: a lost unit
// has no exact source, or on a small cluster the only free domain holds the same bytes of another mirror.
bool needs_rewrite(const Chunk& chunk, const ChunkCopy& copy, const ResyncPlan& plan, const ClusterMap& map) {
  const auto is_planned = [&](const BlobRef& blob) {
    return std::ranges::count(plan.replaced_blob_ids, blob.blob_id) > 0;
  };
  const auto stays_lost = [&](const BlobRef& blob) { return is_blob_lost(blob, map) && !is_planned(blob); };
  for (const Layer& layer : copy.layers) {
    if (!plan.rewrites_layer(copy.mirror_id, layer) && has_blob(layer, stays_lost)) return true;
  }
  if (!is_copy_folded(copy)) return false;
  const Layer& layer = copy.layers.front();
  std::vector<UnitSlot> all_slots;
  std::vector<UnitSlot> replaced_slots;
  visit_blobs(layer, [&](const BlobRef& blob) {
    all_slots.push_back(make_unit_slot(copy.mirror_id, layer, all_slots.size()));
    if (is_planned(blob)) replaced_slots.push_back(all_slots.back());
  });
  if (replaced_slots.empty()) return false;
  const ChunkPlacement placement(chunk, plan, map);
  const auto candidates =
      list_domain_representatives(map, placement.get_unit_count() + all_slots.size(), is_target_usable);
  if (placement.match_targets(replaced_slots, candidates)) return false;
  ResyncPlan rewrite_plan = plan;
  rewrite_plan.patch.reset();
  rewrite_plan.copies.insert(rewrite_plan.copies.begin(), {.mirror_id = copy.mirror_id, .needs_data = true});
  return ChunkPlacement(chunk, rewrite_plan, map).match_targets(all_slots, candidates).has_value();
}

// `plan` folds the chunk.
void add_rewrite(const FileLayout& layout, const ChunkCopy& copy, ResyncPlan& plan) {
  auto copy_plan = std::ranges::find(plan.copies, copy.mirror_id, &CopyPlan::mirror_id);
  if (copy_plan == plan.copies.end())
    copy_plan = plan.copies.insert(copy_plan, {copy.mirror_id, get_mirror_geometry(layout, copy.mirror_id)});
  copy_plan->needs_data = true;
  if (const auto& parity = copy.layers.front().parity) copy_plan->parity_mirror_id = parity->mirror_id;
}

// Returns at most one copy, because the verdict for the others depends on its new placement.
const ChunkCopy* find_copy_to_rewrite(const Chunk& chunk, const ClusterMap& map, const ResyncPlan& plan) {
  const auto match = std::ranges::find_if(chunk.copies, [&](const ChunkCopy& copy) {
    return copy.generation == chunk.generation && !copy.layers.empty() &&
           !plan.rewrites_layer(copy.mirror_id, copy.layers.front()) && needs_rewrite(chunk, copy, plan, map);
  });
  return match == chunk.copies.end() ? nullptr : &*match;
}

bool is_in_current_copy(const Chunk& chunk, BlobId blob_id) {
  return std::ranges::any_of(chunk.copies, [&](const ChunkCopy& copy) {
    return copy.generation == chunk.generation &&
           has_blob(copy, [&](const BlobRef& blob) { return blob.blob_id == blob_id; });
  });
}

// Returns the units of current copies that `plan` moves or creates, in the groups and the order in which a
// worker places them. New parity is left out: it fits wherever its stripe does.
std::vector<std::vector<UnitSlot>> list_planned_slots(const Chunk& chunk, const ResyncPlan& plan) {
  std::vector<std::vector<UnitSlot>> groups;
  for (const BlobId blob_id : plan.replaced_blob_ids) {
    const auto [mirror_id, layer, unit_index] = locate_blob(chunk, blob_id).front();
    if (is_in_current_copy(chunk, blob_id)) groups.push_back({make_unit_slot(mirror_id, *layer, unit_index)});
  }
  for (const CopyResult& copy : list_planned_copies(chunk, plan)) {
    if (!copy.has_new_data || !copy.layer) continue;
    std::vector<UnitSlot>& slots = groups.emplace_back();
    for (size_t index = 0; index < copy.layer->units.size(); ++index)
      slots.push_back(make_unit_slot(copy.mirror_id, *copy.layer, index));
  }
  return groups;
}

// True if the layout fits the writable domains, but the blobs that stay leave no placement for `plan`.
bool is_plan_blocked(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                     const ResyncPlan& plan) {
  if (plan.empty() || get_current_copy(chunk).layers.empty()) return false;
  // The common cases: one data mirror, or a second one beside an unstriped copy.
  const auto mirror_count = std::ranges::count(layout.mirrors, MirrorKind::kData, &Mirror::kind);
  if (plan.replaced_blob_ids.empty() &&
      (mirror_count == 1 || (mirror_count == 2 && std::ranges::none_of(chunk.copies, is_copy_striped)))) {
    return false;
  }
  ChunkPlacement placement(chunk, plan, map);
  const uint32_t required_count = get_required_domain_count(layout);
  const auto candidates = list_domain_representatives(
      map,
      std::max<size_t>(required_count, placement.get_unit_count() + measure_plan(chunk, plan).blob_count),
      is_target_writable);
  if (candidates.size() < required_count) return false;
  for (const std::vector<UnitSlot>& slots : list_planned_slots(chunk, plan)) {
    const auto targets = placement.match_targets(slots, candidates);
    if (!targets) return true;
    for (size_t index = 0; index < slots.size(); ++index)
      placement.add_unit(slots[index], *(*targets)[index]);
  }
  return false;
}

// Rewrites every current copy, in the order for which get_required_domain_count() guarantees a placement.
void plan_rearrangement(const FileLayout& layout, const Chunk& chunk, ResyncPlan& plan) {
  RIDGE_RECORD_BRANCH("all copies rearranged");
  for (const ChunkCopy& copy : chunk.copies) {
    if (copy.generation == chunk.generation && !copy.layers.empty()) add_rewrite(layout, copy, plan);
  }
  std::ranges::stable_sort(plan.copies, {},
                           [](const CopyPlan& copy) { return copy.geometry.data_unit_count; });
  plan.is_atomic = true;
}

bool needs_resync(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  return is_chunk_stale(layout, chunk) || !plan_copies(layout, chunk, map, {}).empty() ||
         violates_placement_rule(layout, chunk, map);
}

// Returns the disk space that resync will add to `mirror`, with the padding of a fold and the overhead and
// the index entry of each blob.
uint64_t count_deferred_bytes(const FileLayout& layout, const Chunk& chunk, const Mirror& mirror,
                              uint64_t folded_bytes, const ClusterMap& map) {
  const uint64_t byte_count = get_mirror_bytes(mirror, folded_bytes);
  if (is_current_in_chunk(chunk, mirror)) {
    return byte_count -
           std::min(byte_count, get_mirror_bytes(mirror, count_bytes(get_current_copy(chunk).data_ranges)));
  }
  const uint64_t blob_count = mirror.kind == MirrorKind::kParity
                                  ? mirror.geometry.parity_unit_count
                                  : get_unit_count(folded_bytes, get_mirror_geometry(layout, mirror.id));
  return std::max(byte_count + kBlobOverheadBytes * blob_count,
                  get_index_reservation(map, get_mirror_pool(layout, mirror), blob_count));
}

// Counts the domains of the pool in which the mirrors of other pools have current data units.
uint32_t count_occupied_domains(const Chunk& chunk, const FileLayout& layout, PoolId pool_id,
                                const ClusterMap& map) {
  absl::InlinedVector<DomainId, 16> domain_ids;
  for (const ChunkCopy& copy : chunk.copies) {
    const Mirror* mirror = find_mirror(layout, copy.mirror_id);
    if (copy.generation != chunk.generation || copy.layers.empty() || mirror == nullptr ||
        mirror->pool_id == pool_id)
      continue;
    for (const BlobRef& blob : copy.layers.back().units) {
      if (const TargetInfo* target = map.find_target(blob.target_id)) domain_ids.push_back(target->domain_id);
    }
  }
  return std::ranges::count_if(domain_ids, [&](DomainId domain_id) {
    return std::ranges::any_of(map.targets, [&](const TargetInfo& target) {
      return target.domain_id == domain_id && target.pool_id == pool_id;
    });
  });
}

void derive_deferred_space(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                           ChunkFlags& flags) {
  const ChunkCopy& copy = get_current_copy(chunk);
  if (flags.is_lost || !flags.needs_resync || copy.data_ranges.empty()) return;
  const uint64_t folded_bytes = count_bytes(get_folded_ranges(copy));
  const auto pool_ids = list_synchronized_pools(layout);
  for (const PoolId pool_id : pool_ids) {
    PoolDemand demand{pool_id};
    for (const Mirror& mirror : layout.mirrors) {
      if (!is_mirror_nosync(layout, mirror) && get_mirror_pool(layout, mirror) == pool_id)
        demand.byte_count += count_deferred_bytes(layout, chunk, mirror, folded_bytes, map);
    }
    if (demand.byte_count == 0) continue;
    demand.domain_count = get_required_domain_count(layout, folded_bytes);
    if (pool_ids.size() > 1) {
      demand.domain_count = std::min(
          demand.domain_count, get_required_domain_count(select_pool_mirrors(layout, pool_id), folded_bytes) +
                                   count_occupied_domains(chunk, layout, pool_id, map));
    }
    flags.deferred_bytes += demand.byte_count;
    if (pool_id == kDefaultPool)
      flags.domain_count = demand.domain_count;
    else
      flags.pool_demands.push_back(demand);
  }
}

// A move leaves all other work to the resync queue, because its few destinations do not suit that work. It
// rebuilds no blob of a target that is down.
ResyncPlan plan_evacuation(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                           const ResyncScope& scope) {
  // One blob may take the domain that another leaves.
  ResyncPlan plan{.is_atomic = scope.evacuated_target_ids.size() > 1, .destination = scope.destination};
  for (const SizedBlob& sized : list_blobs(chunk)) {
    if (std::ranges::count(scope.evacuated_target_ids, sized.blob.target_id) == 0) continue;
    if (!is_blob_available(sized.blob, map)) return {};
    plan.replaced_blob_ids.push_back(sized.blob.blob_id);
  }
  return lowers_fault_tolerance(layout, chunk, plan, map) ? ResyncPlan() : plan;
}

// True if some bytes would be lost with one more failure domain. Blobs on targets that are down still count.
bool is_exposed(const FileLayout& layout, const Chunk& chunk, const ChunkFlags& flags,
                const ClusterMap& map) {
  if (flags.is_degraded) return flags.is_lost || assess_chunk(layout, chunk, map).fault_tolerance == 0;
  if (!has_redundancy(layout) || get_current_copy(chunk).layers.empty()) return false;
  return flags.current_mirror_ids.size() < 2 ||
         (violates_placement_rule(layout, chunk, map) && !survives_domain_loss(chunk, map));
}

}  // namespace

bool ResyncPlan::rewrites_layer(MirrorId mirror_id, const Layer& layer) const {
  if (patch && layer.generation <= patch->base_generation) return false;
  return std::ranges::any_of(
      copies, [&](const CopyPlan& copy) { return copy.mirror_id == mirror_id && copy.needs_data; });
}

Status validate_resync_scope(const FileLayout& layout, const ResyncScope& scope) {
  for (const MirrorId mirror_id : scope.only_mirror_ids) {
    const Mirror* mirror = find_mirror(layout, mirror_id);
    if (mirror == nullptr) return make_error(ErrorCode::kRefused, "the file has no mirror {}", mirror_id);
    if (mirror->kind != MirrorKind::kParity) continue;
    const Mirror& source = *find_mirror(layout, mirror->source_mirror_id);
    if (!is_mirror_current(layout, source) && !is_mirror_in_scope(layout, source, scope)) {
      return make_error(ErrorCode::kRefused,
                        "parity mirror {} cannot be computed from data mirror {}, which is stale (it holds "
                        "generation {} of {}); name both, as in --only {},{}",
                        mirror_id, source.id, source.generation, layout.data_generation, source.id,
                        mirror_id);
    }
  }
  return {};
}

bool is_mirror_in_scope(const FileLayout& layout, const Mirror& mirror, const ResyncScope& scope) {
  if (scope.is_repair_only) return false;
  if (scope.only_mirror_ids.empty()) return !is_mirror_nosync(layout, mirror);
  if (scope.should_skip_nosync && is_mirror_nosync(layout, mirror)) return false;
  return std::ranges::count(scope.only_mirror_ids, mirror.id) > 0;
}

ResyncPlan plan_resync(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                       const ResyncScope& scope) {
  if (scope.destination) return plan_evacuation(layout, chunk, map, scope);
  const bool is_degraded = has_lost_current_blob(chunk, map);
  const bool is_readable = !is_degraded || find_lost_ranges(chunk, map).empty();
  ResyncPlan plan = is_readable ? plan_copies(layout, chunk, map, scope) : ResyncPlan();
  const auto plan_blobs = [&] {
    plan_all_replacements(chunk, map, scope, plan);
    sort_replacements(chunk, map, plan);
    if (is_readable && !scope.is_repair_only) plan_moves_of_misplaced_blobs(chunk, map, plan);
  };
  plan_blobs();
  if (is_readable && (is_degraded || !plan.replaced_blob_ids.empty())) {
    if (const ChunkCopy* copy = find_copy_to_rewrite(chunk, map, plan)) {
      plan = plan_copies(layout, chunk, map, scope, true);
      add_rewrite(layout, *copy, plan);
      plan_blobs();
    }
  }
  // A target that is up and only does not answer would count as a destination.
  if (is_readable && std::ranges::all_of(scope.evacuated_target_ids, [&](TargetId target_id) {
        const TargetInfo* target = map.find_target(target_id);
        return target != nullptr && target->state != TargetState::kUp;
      })) {
    const bool is_blocked = is_plan_blocked(layout, chunk, map, plan);
    if (is_blocked || (!is_degraded && !plan.replaced_blob_ids.empty() &&
                       lowers_fault_tolerance(layout, chunk, plan, map))) {
      ResyncPlan move_plan = std::exchange(plan, plan_copies(layout, chunk, map, scope, true));
      plan_rearrangement(layout, chunk, plan);
      plan_blobs();
      if (!is_blocked && lowers_fault_tolerance(layout, chunk, plan, map)) plan = std::move(move_plan);
    }
  }
  if (plan.empty() && is_readable && !scope.is_repair_only && !scope.should_fold &&
      scope.only_mirror_ids.empty()) {
    plan = {.replaced_blob_ids = find_colocated_blobs(layout, chunk, map), .requires_unused_domains = true};
  }
  if (scope.should_relocate && plan.empty() && !is_degraded) return plan_relocation(layout, chunk, map);
  return plan;
}

ChunkFlags derive_chunk_flags(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  ChunkFlags flags;
  for (const Mirror& mirror : layout.mirrors) {
    if (is_current_in_chunk(chunk, mirror)) flags.current_mirror_ids.push_back(mirror.id);
  }
  flags.needs_resync = needs_resync(layout, chunk, map);
  flags.is_colocated = has_colocated_blobs(layout, chunk, map);
  flags.needs_separation = flags.is_colocated && !find_colocated_blobs(layout, chunk, map).empty();
  flags.is_displaced = has_displaced_blobs(layout, chunk, map);
  flags.is_degraded = has_lost_current_blob(chunk, map);
  flags.is_lost = flags.is_degraded && !find_lost_ranges(chunk, map).empty();
  ResyncPlan repair_plan;
  plan_all_replacements(chunk, map, {}, repair_plan);
  flags.needs_repair = flags.is_degraded || !repair_plan.empty();
  flags.is_exposed = flags.needs_work() && is_exposed(layout, chunk, flags, map);
  derive_deferred_space(layout, chunk, map, flags);
  flags.hole_block_count =
      kChunkSize / kAllocationBlockSize - count_allocated_blocks(get_current_copy(chunk));
  if (!chunk.candidate_copies.empty()) {
    const Chunk candidate = get_candidate_version(chunk);
    flags.is_candidate_unprotected =
        needs_resync(layout, candidate, map) || has_lost_current_blob(candidate, map);
  }
  return flags;
}

}  // namespace ridge
