#include "layout/copy_plan.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "layout/domain_assignment.h"
#include "layout/health.h"
#include "layout/layer_ranges.h"
#include "layout/merge_rule.h"
#include "layout/overlap.h"
#include "layout/placement.h"
#include "layout/pools.h"
#include "layout/replacements.h"

namespace ridge {
namespace {

// A data mirror that the plan may write.
struct Participant {
  MirrorId mirror_id{};
  const ChunkCopy* copy = nullptr;
  bool is_current = false;
  const Mirror* parity_mirror = nullptr;  // Set if its new layers get parity.
};

using Participants = absl::InlinedVector<Participant, 4>;

// The mirrors that leave their pool must need no space in it. They stay aligned with each other, so they are
// merged only if one of them is stale or has too many layers.
bool can_skip_leaving_mirrors(const FileLayout& layout, const Chunk& chunk) {
  return std::ranges::all_of(layout.mirrors, [&](const Mirror& mirror) {
    if (!is_leaving_pool(layout, mirror)) return true;
    const Mirror* parity = find_parity_mirror(layout, mirror.id);
    return is_current_in_chunk(chunk, parity != nullptr ? *parity : mirror) &&
           !is_merge_urgent(*find_copy(chunk, mirror.id));
  });
}

// A merge changes no mirror's state, so a current copy takes part even if it is out of scope.
Participants list_participants(const FileLayout& layout, const Chunk& chunk, const ResyncScope& scope,
                               bool should_fold) {
  Participants participants;
  const bool should_skip_leaving = !should_fold && can_skip_leaving_mirrors(layout, chunk);
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || (should_skip_leaving && is_leaving_pool(layout, mirror)))
      continue;
    const bool is_current = is_current_in_chunk(chunk, mirror);
    const Mirror* parity = find_parity_mirror(layout, mirror.id);
    const bool is_parity_in_scope = parity != nullptr && is_mirror_in_scope(layout, *parity, scope);
    if (!is_mirror_in_scope(layout, mirror, scope) &&
        !(is_current && (!mirror.is_nosync || is_parity_in_scope)))
      continue;
    const bool has_parity = is_parity_in_scope || (parity != nullptr && is_current_in_chunk(chunk, *parity));
    participants.push_back(
        {mirror.id, find_copy(chunk, mirror.id), is_current, has_parity ? parity : nullptr});
  }
  return participants;
}

// Counts the oldest layers of `source` that `stale_copy` has too, on targets that are up.
size_t count_shared_layers(const ChunkCopy& source, const ChunkCopy* stale_copy, const ClusterMap& map) {
  if (stale_copy == nullptr) return 0;
  const auto is_shared = [&](const Layer& layer) {
    const auto match = std::ranges::find(stale_copy->layers, layer.generation, &Layer::generation);
    return match != stale_copy->layers.end() &&
           !has_blob(*match, [&](const BlobRef& blob) { return !is_blob_available(blob, map); });
  };
  return std::ranges::find_if_not(source.layers, is_shared) - source.layers.begin();
}

// Returns how many of the oldest layers of `source` can stay in the participant's copy.
size_t count_reusable_layers(const ChunkCopy& source, const Participant& participant, const ClusterMap& map,
                             bool may_fold_for_space) {
  if (!participant.is_current) return count_shared_layers(source, participant.copy, map);
  const ChunkCopy& copy = *participant.copy;
  if (!std::ranges::equal(copy.layers, source.layers, {}, &Layer::generation, &Layer::generation)) return 0;
  const size_t stable_count =
      may_fold_for_space ? count_stable_layers(copy, map) : count_stable_layers(copy, {});
  if (participant.parity_mirror == nullptr) return stable_count;
  return std::min(stable_count, count_encodable_layers(copy, participant.parity_mirror->geometry));
}

// Returns nullopt if the layers above the `kept_count` oldest have too many ranges for one layer.
std::optional<Patch> make_patch(const ChunkCopy& source, size_t kept_count) {
  RangeList ranges =
      intersect_ranges(unite_layer_ranges(std::span(source.layers).subspan(kept_count)), source.data_ranges);
  if (ranges.size() > kMaxLayerRangeCount) return std::nullopt;
  return Patch{source.layers[kept_count - 1].generation, std::move(ranges), source.data_ranges};
}

// False if the layers above the `kept_count` oldest are already what the plan would write.
bool needs_new_layer(const Participant& participant, size_t kept_count) {
  if (!participant.is_current) return true;
  const ChunkCopy& copy = *participant.copy;
  if (copy.layers.size() == kept_count) return false;
  return copy.layers.size() > kept_count + 1 || copy.layers.back().generation != copy.generation ||
         (participant.parity_mirror != nullptr &&
          count_encodable_layers(copy, participant.parity_mirror->geometry) == kept_count);
}

// Counts the layers of `source` up to the newest that is correctly placed and has parity or a second copy.
size_t count_protected_layers(const Chunk& chunk, const ChunkCopy& source, const ClusterMap& map) {
  Generation copied_generation = 0;
  for (const ChunkCopy& copy : chunk.copies) {
    if (&copy != &source && has_blob(copy, [&](const BlobRef& blob) { return !is_blob_lost(blob, map); }))
      copied_generation = std::max(copied_generation, copy.generation);
  }
  std::vector<BlobId> misplaced_ids = find_misplaced_blobs(chunk, {}, map);
  std::ranges::sort(misplaced_ids);
  absl::flat_hash_set<Generation> misplaced_generations;
  visit_layers(chunk, [&](const Layer& layer) {
    if (has_blob(layer, [&](const BlobRef& blob) {
          return std::ranges::binary_search(misplaced_ids, blob.blob_id);
        }))
      misplaced_generations.insert(layer.generation);
  });
  const auto is_protected = [&](const Layer& layer) {
    return (layer.parity || layer.generation <= copied_generation) &&
           !misplaced_generations.contains(layer.generation);
  };
  return source.layers.rend() - std::find_if(source.layers.rbegin(), source.layers.rend(), is_protected);
}

// True if all participants are current, so that a plan can only merge.
bool is_merge_only(const Participants& participants) {
  return std::ranges::all_of(participants, [](const Participant& participant) {
    return participant.is_current &&
           (participant.parity_mirror == nullptr || has_complete_parity(*participant.copy));
  });
}

bool lacks_redundancy(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  return is_chunk_stale(layout, chunk) || !find_misplaced_blobs(chunk, {}, map).empty();
}

// False if a pool has enough failure domains for the plan, but too few of them have space for a unit.
bool has_space_for_plan(const FileLayout& layout, const Chunk& chunk, const ResyncPlan& plan,
                        const ClusterMap& map) {
  return std::ranges::all_of(list_planned_copies(chunk, plan), [&](const CopyResult& result) {
    if (!result.layer) return true;
    const PoolId pool_id = find_mirror(layout, result.mirror_id)->pool_id;
    const uint32_t required_count =
        get_required_domain_count(select_pool_mirrors(layout, pool_id), count_bytes(result.layer->ranges));
    absl::flat_hash_set<DomainId> domain_ids;
    for (const TargetInfo& target : map.targets) {
      if (target.pool_id == pool_id && is_target_usable(target) &&
          has_space_for_unit(target, result.layer->unit_size))
        domain_ids.insert(target.domain_id);
      if (domain_ids.size() >= required_count) return true;
    }
    return count_usable_domains(map, pool_id) < required_count;
  });
}

// Counts the oldest layers of `source` that must stay for the ranges of the others to fit in one layer.
size_t count_unmergeable_layers(const ChunkCopy& source) {
  size_t layer_count = source.layers.size();
  for (size_t range_count = 0; layer_count > 0; --layer_count) {
    range_count += intersect_ranges(source.layers[layer_count - 1].ranges, source.data_ranges).size();
    if (range_count > kMaxLayerRangeCount) break;
  }
  return layer_count;
}

}  // namespace

bool is_current_in_chunk(const Chunk& chunk, const Mirror& mirror) {
  const bool is_data = mirror.kind == MirrorKind::kData;
  const ChunkCopy* copy = find_copy(chunk, is_data ? mirror.id : mirror.source_mirror_id);
  return copy != nullptr && copy->generation == chunk.generation && (is_data || has_complete_parity(*copy));
}

bool is_chunk_stale(const FileLayout& layout, const Chunk& chunk) {
  return std::ranges::any_of(layout.mirrors, [&](const Mirror& mirror) {
    return !is_mirror_nosync(layout, mirror) && !is_current_in_chunk(chunk, mirror);
  });
}

bool is_merge(const Chunk& chunk, const ResyncPlan& plan) {
  return std::ranges::any_of(plan.copies, [&](const CopyPlan& copy_plan) {
    const ChunkCopy* copy = find_copy(chunk, copy_plan.mirror_id);
    return copy_plan.needs_data && copy != nullptr && copy->generation == chunk.generation &&
           !is_copy_folded(*copy);
  });
}

ResyncPlan plan_copies(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                       const ResyncScope& scope, bool should_rewrite) {
  ResyncPlan plan;
  const bool should_fold = should_rewrite || scope.should_fold;
  if (scope.is_repair_only && !should_fold) return plan;
  const bool requires_whole_copies = should_fold || has_overlapping_copies(layout, chunk, map);
  const Participants participants = list_participants(layout, chunk, scope, requires_whole_copies);
  const auto* first_current = std::ranges::find_if(participants, &Participant::is_current);
  const ChunkCopy& source =
      first_current != participants.end() ? *first_current->copy : get_current_copy(chunk);
  size_t kept_count = requires_whole_copies ? 0 : source.layers.size();
  // The placement rule does not separate a folded layer from the older layers of a copy with nosync. So a
  // fold could lower the fault tolerance of a file that nobody changed.
  const bool may_fold_for_space = std::ranges::none_of(layout.mirrors, [&](const Mirror& mirror) {
    return mirror.is_nosync && find_copy(chunk, mirror.id) != nullptr;
  });
  for (const Participant& participant : participants)
    kept_count = std::min(kept_count, count_reusable_layers(source, participant, map, may_fold_for_space));
  // Such a merge adds no redundancy, so it must not replace the layers that have some.
  if (!should_rewrite && kept_count < source.layers.size() && !scope.only_mirror_ids.empty() &&
      is_merge_only(participants) && lacks_redundancy(layout, chunk, map)) {
    const size_t protected_count = count_protected_layers(chunk, source, map);
    kept_count = std::max(kept_count, protected_count);
    if (protected_count > 0 && !make_patch(source, kept_count)) kept_count = count_unmergeable_layers(source);
  }
  if (kept_count > 0) plan.patch = make_patch(source, kept_count);
  if (!plan.patch) kept_count = 0;

  size_t merge_count = 0;
  for (const Participant& participant : participants) {
    CopyPlan copy{.mirror_id = participant.mirror_id,
                  .geometry = get_mirror_geometry(layout, participant.mirror_id),
                  .needs_data = needs_new_layer(participant, kept_count)};
    if (participant.parity_mirror != nullptr && (copy.needs_data || !has_complete_parity(*participant.copy)))
      copy.parity_mirror_id = participant.parity_mirror->id;
    if (copy.needs_data || copy.parity_mirror_id != MirrorId{}) plan.copies.push_back(copy);
    merge_count += copy.needs_data && participant.is_current;
  }
  const bool is_delayed = layout.sync_mode == SyncMode::kDelayed;
  plan.is_urgent = is_delayed && (scope.should_fold || is_merge_urgent(source)) &&
                   kept_count >= count_protected_layers(chunk, source, map);
  plan.is_degraded_fold = is_delayed && scope.allows_degraded_fold && !plan.is_urgent && !should_rewrite;
  plan.is_atomic = merge_count > 1 && !plan.is_urgent && !plan.is_degraded_fold;
  // Below the bounds a merge is optional, so the file must not count as unprotected for one that does not
  // fit. It can also widen the stripes, which then have to share domains.
  if (!plan.empty() && !requires_whole_copies && !is_merge_urgent(source) && is_merge_only(participants) &&
      !lacks_redundancy(layout, chunk, map) &&
      (!has_space_for_plan(layout, chunk, plan, map) || lowers_fault_tolerance(layout, chunk, plan, map)))
    return {};
  return plan;
}

std::vector<CopyResult> list_planned_copies(const Chunk& chunk, const ResyncPlan& plan) {
  std::vector<CopyResult> results;
  const RangeList ranges = plan.patch ? plan.patch->ranges : get_folded_ranges(get_current_copy(chunk));
  for (const CopyPlan& copy_plan : plan.copies) {
    const bool has_parity = copy_plan.parity_mirror_id != MirrorId{};
    const auto add_layer = [&](Layer layer, bool has_new_data) {
      if (has_parity) {
        layer.parity = {.mirror_id = copy_plan.parity_mirror_id,
                        .units = BlobList(copy_plan.geometry.parity_unit_count)};
      }
      results.push_back({copy_plan.mirror_id, std::move(layer), has_new_data});
    };
    const ChunkCopy* copy = find_copy(chunk, copy_plan.mirror_id);
    if (has_parity && copy != nullptr && copy->generation == chunk.generation) {
      for (const Layer& layer : copy->layers) {
        if (!layer.parity && !plan.rewrites_layer(copy_plan.mirror_id, layer)) add_layer(layer, false);
      }
    }
    if (!copy_plan.needs_data) continue;
    if (ranges.empty())
      results.push_back({.mirror_id = copy_plan.mirror_id, .has_new_data = true});
    else
      add_layer(make_layer_shape(chunk.generation, ranges, copy_plan.geometry), true);
  }
  return results;
}

PlanSize measure_plan(const Chunk& chunk, const ResyncPlan& plan) {
  PlanSize size{.blob_count = static_cast<uint32_t>(plan.replaced_blob_ids.size())};
  uint64_t new_layer_bytes = 0;  // All mirrors share one read of them.
  for (const CopyResult& result : list_planned_copies(chunk, plan)) {
    if (!result.layer) continue;
    for (size_t index = get_first_new_unit(result); index < get_stripe_width(*result.layer); ++index) {
      ++size.blob_count;
      size.written_bytes += get_unit_size(*result.layer, index);
    }
    if (result.has_new_data)
      new_layer_bytes = count_bytes(result.layer->ranges);
    else
      size.source_bytes += count_bytes(result.layer->ranges);
  }
  size.source_bytes += new_layer_bytes;
  if (!plan.replaced_blob_ids.empty())
    size.source_bytes = std::max(size.source_bytes, count_bytes(get_current_copy(chunk).data_ranges));
  return size;
}

std::optional<ResyncResult> resync_without_data(const Chunk& chunk, const ResyncPlan& plan) {
  if (plan.copies.empty() || !(plan.patch ? plan.patch->ranges : get_current_copy(chunk).data_ranges).empty())
    return std::nullopt;
  std::vector<CopyResult> copies = list_planned_copies(chunk, plan);
  if (std::ranges::any_of(copies, [](const CopyResult& copy) { return copy.layer.has_value(); }))
    return std::nullopt;
  return ResyncResult{.chunk_index = chunk.index,
                      .chunk_generation = chunk.generation,
                      .copies = std::move(copies),
                      .patch = plan.patch};
}

}  // namespace ridge
