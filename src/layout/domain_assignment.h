#pragma once

// With fewer failure domains than units, the fault tolerance of several mirrors depends on which of their
// units share a domain, and the placement rule allows worse choices than the one that a chunk has. This
// chooses the domains for a plan so that the chunk's fault tolerance does not fall.

#include "layout/placement.h"
#include "layout/pools.h"

namespace ridge {

struct DomainAssignment {
  struct Unit {
    UnitSlot slot;
    DomainId domain_id{};
  };

  // Removes one unit with `slot`, and returns its domain.
  std::optional<DomainId> take_domain(const UnitSlot& slot);

  // The new units. Empty if any unused domains suffice, or if the pools have no placement for the plan.
  std::vector<Unit> units;
  // If false, the bounded search has found no such choice, and `units` is the best one that it found.
  bool keeps_fault_tolerance = false;
};

// Returns nullopt if every placement by the rule is equally good. The result depends only on the arguments,
// so a worker finds the assignment that the shard found. Mirrors that are new to the chunk get the present
// fault tolerance by themselves if they can, because a conversion deletes the others.
std::optional<DomainAssignment> assign_domains(const Chunk& chunk, const ResyncPlan& plan,
                                               const ClusterMap& map,
                                               std::span<const MirrorPool> mirror_pools,
                                               std::span<const TargetId> excluded_target_ids = {});

// True if assign_domains() finds no way to carry out `plan` at the chunk's present fault tolerance.
bool lowers_fault_tolerance(const FileLayout& layout, const Chunk& chunk, const ResyncPlan& plan,
                            const ClusterMap& map);

}  // namespace ridge
