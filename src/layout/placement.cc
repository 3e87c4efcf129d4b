#include "layout/placement.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

#include "layout/health.h"
#include "layout/merge_rule.h"
#include "layout/sources.h"

namespace ridge {
namespace {

// Calls visitor(location, target) for each intact blob of `copy` that `plan` leaves in place.
template <typename Visitor>
void visit_staying_units(const ChunkCopy& copy, const ResyncPlan& plan, const ClusterMap& map,
                         Visitor visitor) {
  for (const Layer& layer : copy.layers) {
    if (plan.rewrites_layer(copy.mirror_id, layer)) continue;
    size_t unit_index = 0;
    visit_blobs(layer, [&](const BlobRef& blob) {
      const TargetInfo* target = map.find_target(blob.target_id);
      if (target != nullptr && !is_blob_lost(blob, map) &&
          std::ranges::count(plan.replaced_blob_ids, blob.blob_id) == 0) {
        visitor(UnitLocation{copy.mirror_id, &layer, unit_index}, *target);
      }
      ++unit_index;
    });
  }
}

std::vector<UnitLocation> list_colocated_units(const FileLayout& layout, const Chunk& chunk,
                                               const ClusterMap& map) {
  if (chunk.copies.size() < 2 || std::ranges::count(layout.mirrors, MirrorKind::kParity, &Mirror::kind) == 0)
    return {};
  absl::flat_hash_set<std::pair<Generation, DomainId>> used_domains;
  std::vector<UnitLocation> colocated_units;
  for (const ChunkCopy& copy : chunk.copies) {
    const Mirror* mirror = find_mirror(layout, copy.mirror_id);
    if (copy.generation != chunk.generation || mirror == nullptr || mirror->is_nosync) continue;
    visit_staying_units(copy, {}, map, [&](UnitLocation location, const TargetInfo& target) {
      if (!used_domains.emplace(location.layer->generation, target.domain_id).second)
        colocated_units.push_back(location);
    });
  }
  return colocated_units;
}

// Bipartite matching of slots to candidates by augmenting paths.
class Matcher {
 public:
  Matcher(const ChunkPlacement& placement, std::span<const UnitSlot> slots,
          std::span<const TargetInfo* const> candidates)
      : placement_(placement), slots_(slots), candidates_(candidates), slot_indexes_(candidates.size()) {}

  std::optional<std::vector<const TargetInfo*>> match_all() {
    for (size_t slot_index = 0; slot_index < slots_.size(); ++slot_index) {
      is_visited_.assign(candidates_.size(), false);
      if (!match_slot(slot_index)) return std::nullopt;
    }
    std::vector<const TargetInfo*> targets(slots_.size());
    for (size_t index = 0; index < candidates_.size(); ++index) {
      if (slot_indexes_[index]) targets[*slot_indexes_[index]] = candidates_[index];
    }
    return targets;
  }

 private:
  bool match_slot(size_t slot_index) {
    for (const bool may_displace : {false, true}) {
      for (size_t index = 0; index < candidates_.size(); ++index) {
        if (is_visited_[index] || slot_indexes_[index].has_value() != may_displace ||
            !placement_.is_allowed(slots_[slot_index], candidates_[index]->domain_id)) {
          continue;
        }
        is_visited_[index] = true;
        if (may_displace && !match_slot(*slot_indexes_[index])) continue;
        slot_indexes_[index] = slot_index;
        return true;
      }
    }
    return false;
  }

  const ChunkPlacement& placement_;
  std::span<const UnitSlot> slots_;
  std::span<const TargetInfo* const> candidates_;
  std::vector<std::optional<size_t>> slot_indexes_;  // By candidate.
  std::vector<bool> is_visited_;
};

}  // namespace

UnitSlot make_unit_slot(MirrorId mirror_id, const Layer& layer, size_t unit_index) {
  return {mirror_id, layer.generation,
          unit_index < layer.units.size() ? get_unit_offsets(layer, unit_index) : RangeList()};
}

std::optional<PlacementGroupId> find_home_group(std::span<const PlacementGroupId> group_ids) {
  if (group_ids.empty()) return std::nullopt;
  return std::ranges::min(group_ids, {}, [&](PlacementGroupId group_id) {
    return std::pair(-std::ranges::count(group_ids, group_id), group_id);
  });
}

ChunkPlacement::ChunkPlacement(const Chunk& chunk, const ResyncPlan& plan, const ClusterMap& map)
    : requires_unused_domains_(plan.requires_unused_domains) {
  const auto add_copy = [&](const ChunkCopy& copy) {
    visit_staying_units(copy, plan, map, [&](UnitLocation location, const TargetInfo& target) {
      add_unit(make_unit_slot(location.mirror_id, *location.layer, location.unit_index), target);
    });
  };
  std::ranges::for_each(chunk.copies, add_copy);
  if (!plan.copies.empty() || plan.requires_unused_domains) return;
  std::ranges::for_each(chunk.retained_copies, add_copy);
  std::ranges::for_each(chunk.candidate_copies, add_copy);
}

void ChunkPlacement::add_unit(UnitSlot slot, const TargetInfo& target) {
  units_.push_back({std::move(slot), target.domain_id, target.pool_id, target.group_id});
}

void ChunkPlacement::remove_unit(const UnitSlot& slot, DomainId domain_id) {
  units_.erase(std::ranges::find_if(
      units_, [&](const PlacedUnit& unit) { return unit.domain_id == domain_id && unit.slot == slot; }));
}

bool ChunkPlacement::is_allowed(const UnitSlot& slot, DomainId domain_id) const {
  return std::ranges::none_of(units_, [&](const PlacedUnit& unit) {
    return unit.domain_id == domain_id && unit.slot.generation == slot.generation &&
           (requires_unused_domains_ || unit.slot.mirror_id == slot.mirror_id ||
            !intersect_ranges(unit.slot.ranges, slot.ranges).empty());
  });
}

bool ChunkPlacement::uses_domain(DomainId domain_id) const {
  return std::ranges::find(units_, domain_id, &PlacedUnit::domain_id) != units_.end();
}

std::optional<PlacementGroupId> ChunkPlacement::get_home_group(PoolId pool_id, Generation generation) const {
  absl::InlinedVector<PlacementGroupId, 16> group_ids;
  for (const PlacedUnit& unit : units_) {
    if (unit.pool_id == pool_id && unit.slot.generation == generation) group_ids.push_back(unit.group_id);
  }
  return find_home_group(group_ids);
}

std::optional<std::vector<const TargetInfo*>> ChunkPlacement::match_targets(
    std::span<const UnitSlot> slots, std::vector<const TargetInfo*> candidates) const {
  std::ranges::stable_partition(candidates,
                                [&](const TargetInfo* target) { return !uses_domain(target->domain_id); });
  // The layers of a chunk may use every domain. Two stripes of the same bytes must still avoid each other, or
  // two losses can break both.
  // If they cannot, they overlap the oldest mirrors, which are those that a conversion removes.
  const auto get_newest_mirror_id = [&](const TargetInfo* target) {
    MirrorId mirror_id{};
    for (const PlacedUnit& unit : units_) {
      if (unit.domain_id == target->domain_id && !slots.empty() &&
          unit.slot.generation == slots.front().generation)
        mirror_id = std::max(mirror_id, unit.slot.mirror_id);
    }
    return mirror_id;
  };
  std::ranges::stable_sort(candidates, {}, get_newest_mirror_id);
  for (size_t count = slots.size(); count > 0 && count < candidates.size(); ++count) {
    if (get_newest_mirror_id(candidates[count - 1]) == get_newest_mirror_id(candidates[count])) continue;
    if (auto targets = Matcher(*this, slots, std::span(candidates).first(count)).match_all()) return targets;
  }
  return Matcher(*this, slots, candidates).match_all();
}

ChunkPlacement make_generation_placement(Chunk chunk, const ResyncPlan& plan, const ClusterMap& map,
                                         Generation generation) {
  for (auto* copies : {&chunk.copies, &chunk.retained_copies, &chunk.candidate_copies}) {
    for (ChunkCopy& copy : *copies)
      std::erase_if(copy.layers, [&](const Layer& layer) { return layer.generation != generation; });
  }
  return {chunk, plan, map};
}

std::vector<BlobId> find_misplaced_blobs(const Chunk& chunk, const ResyncPlan& plan, const ClusterMap& map) {
  // Only units of one generation in one domain can conflict, and usually there are no two.
  struct Unit {
    std::pair<Generation, DomainId> group;
    UnitLocation location;
  };
  absl::InlinedVector<Unit, 16> units;
  for (const ChunkCopy& copy : chunk.copies) {
    const bool awaits_fold =
        std::ranges::adjacent_find(copy.layers, {}, &Layer::generation) != copy.layers.end();
    if (copy.generation != chunk.generation || awaits_fold) continue;
    visit_staying_units(copy, plan, map, [&](UnitLocation location, const TargetInfo& target) {
      units.push_back({{location.layer->generation, target.domain_id}, location});
    });
  }
  std::ranges::stable_sort(units, {}, &Unit::group);
  std::vector<BlobId> blob_ids;
  for (const Unit* unit = units.begin();
       (unit = std::ranges::adjacent_find(unit, units.cend(), {}, &Unit::group)) != units.end();) {
    ChunkPlacement placement;
    for (const auto group = unit->group; unit != units.end() && unit->group == group; ++unit) {
      const auto [mirror_id, layer, unit_index] = unit->location;
      UnitSlot slot = make_unit_slot(mirror_id, *layer, unit_index);
      if (placement.is_allowed(slot, group.second))
        placement.add_unit(std::move(slot), *map.find_target(get_unit(*layer, unit_index).target_id));
      else
        blob_ids.push_back(get_unit(*layer, unit_index).blob_id);
    }
  }
  return blob_ids;
}

bool has_colocated_blobs(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  return !list_colocated_units(layout, chunk, map).empty();
}

bool accepts_moved_blobs(const TargetInfo& target) {
  return is_target_writable(target) && !is_target_nearly_full(target);
}

std::vector<BlobId> find_colocated_blobs(const FileLayout& layout, const Chunk& chunk,
                                         const ClusterMap& map) {
  const std::vector<UnitLocation> colocated_units = list_colocated_units(layout, chunk, map);
  if (colocated_units.empty()) return {};
  // A worker also avoids the domains of stale copies and of those with nosync.
  absl::flat_hash_set<std::pair<Generation, DomainId>> used_domains;
  for (const ChunkCopy& copy : chunk.copies) {
    visit_staying_units(copy, {}, map, [&](UnitLocation location, const TargetInfo& target) {
      used_domains.emplace(location.layer->generation, target.domain_id);
    });
  }
  std::vector<BlobId> blob_ids;
  for (const UnitLocation& unit : colocated_units) {
    const PoolId pool_id = find_mirror(layout, unit.mirror_id)->pool_id;
    for (const TargetInfo& target : map.targets) {
      if (target.pool_id != pool_id || !accepts_moved_blobs(target) ||
          !used_domains.emplace(unit.layer->generation, target.domain_id).second)
        continue;
      blob_ids.push_back(get_unit(*unit.layer, unit.unit_index).blob_id);
      break;
    }
  }
  return blob_ids;
}

}  // namespace ridge
