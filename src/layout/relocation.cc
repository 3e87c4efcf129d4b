#include "layout/relocation.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "layout/domain_assignment.h"
#include "layout/health.h"
#include "layout/placement.h"

namespace ridge {
namespace {

struct IntactUnit {
  MirrorId mirror_id{};
  PoolId pool_id{};  // Of its mirror.
  const Layer* layer = nullptr;
  size_t index = 0;
  const TargetInfo* target = nullptr;
};

// Displaced units that belong in the same place.
struct Displacement {
  MoveDestination destination;
  std::vector<IntactUnit> units;
};

template <typename Visitor>
void visit_intact_units(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                        Visitor visitor) {
  for (const ChunkCopy& copy : chunk.copies) {
    const Mirror* mirror = find_mirror(layout, copy.mirror_id);
    if (copy.generation != chunk.generation || mirror == nullptr) continue;
    for (const Layer& layer : copy.layers) {
      size_t index = 0;
      visit_blobs(layer, [&](const BlobRef& blob) {
        const TargetInfo* target = map.find_target(blob.target_id);
        if (target != nullptr && !is_blob_lost(blob, map))
          visitor(IntactUnit{mirror->id, mirror->pool_id, &layer, index, target});
        ++index;
      });
    }
  }
}

std::vector<Displacement> list_displacements(const FileLayout& layout, const Chunk& chunk,
                                             const ClusterMap& map) {
  // Most chunks are in one group.
  const TargetInfo* first_target = nullptr;
  bool is_in_one_group = true;
  visit_intact_units(layout, chunk, map, [&](const IntactUnit& unit) {
    if (first_target == nullptr) first_target = unit.target;
    is_in_one_group &= unit.target->pool_id == unit.pool_id && unit.pool_id == first_target->pool_id &&
                       unit.target->group_id == first_target->group_id;
  });
  if (is_in_one_group) return {};

  absl::btree_map<std::pair<Generation, PoolId>, std::vector<IntactUnit>> unit_sets;
  visit_intact_units(layout, chunk, map, [&](const IntactUnit& unit) {
    unit_sets[{unit.layer->generation, unit.pool_id}].push_back(unit);
  });
  std::vector<Displacement> displacements;
  for (const auto& [key, units] : unit_sets) {
    Displacement outside_pool{{key.second}};
    absl::InlinedVector<PlacementGroupId, 16> group_ids;
    for (const IntactUnit& unit : units) {
      if (unit.target->pool_id == unit.pool_id)
        group_ids.push_back(unit.target->group_id);
      else
        outside_pool.units.push_back(unit);
    }
    if (!outside_pool.units.empty()) displacements.push_back(std::move(outside_pool));
    if (units.size() > kMaxGroupedUnitCount) continue;
    Displacement outside_group{{key.second, find_home_group(group_ids)}};
    std::ranges::copy_if(units, std::back_inserter(outside_group.units), [&](const IntactUnit& unit) {
      return unit.target->pool_id == unit.pool_id && !outside_group.destination.contains(*unit.target);
    });
    if (!outside_group.units.empty()) displacements.push_back(std::move(outside_group));
  }
  return displacements;
}

// Returns one target for each domain that accepts moved blobs.
std::vector<const TargetInfo*> list_destinations(const ClusterMap& map, MoveDestination destination) {
  absl::flat_hash_set<DomainId> domain_ids;
  std::vector<const TargetInfo*> targets;
  for (const TargetInfo& target : map.targets) {
    if (destination.contains(target) && accepts_moved_blobs(target) &&
        domain_ids.insert(target.domain_id).second)
      targets.push_back(&target);
  }
  return targets;
}

ResyncPlan plan_moves(const Chunk& chunk, const ClusterMap& map, const Displacement& displacement,
                      bool requires_unused_domains) {
  const std::vector<const TargetInfo*> candidates = list_destinations(map, displacement.destination);
  // One blob may take the domain that another leaves, so the plan is atomic.
  ResyncPlan plan{.is_atomic = true,
                  .requires_unused_domains = requires_unused_domains,
                  .destination = displacement.destination};
  std::vector<UnitSlot> slots;
  for (const IntactUnit& unit : displacement.units) {
    plan.replaced_blob_ids.push_back(get_unit(*unit.layer, unit.index).blob_id);
    slots.push_back(make_unit_slot(unit.mirror_id, *unit.layer, unit.index));
    if (!ChunkPlacement(chunk, plan, map).match_targets(slots, candidates)) {
      plan.replaced_blob_ids.pop_back();
      slots.pop_back();
    } else if (!requires_unused_domains) {
      break;  // A worker places blobs one at a time, so in shared domains the first could block the next.
    }
  }
  return plan;
}

}  // namespace

bool has_displaced_blobs(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  return !list_displacements(layout, chunk, map).empty();
}

ResyncPlan plan_relocation(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  for (const Displacement& displacement : list_displacements(layout, chunk, map)) {
    ResyncPlan plan = plan_moves(chunk, map, displacement, true);
    if (plan.empty() && !displacement.destination.group_id)
      plan = plan_moves(chunk, map, displacement, false);
    if (!plan.empty() && !lowers_fault_tolerance(layout, chunk, plan, map)) return plan;
  }
  return {};
}

}  // namespace ridge
