#pragma once

// The placement rule: the units of a stripe are in distinct failure domains, and no domain holds the same
// bytes of two data mirrors.

#include <optional>
#include <span>
#include <vector>

#include "layout/chunk.h"
#include "layout/cluster_map.h"
#include "layout/resync_plan.h"

namespace ridge {

// What the rule needs to know about one data or parity unit.
struct UnitSlot {
  MirrorId mirror_id{};  // The data mirror.
  Generation generation = 0;
  RangeList ranges;  // Empty for parity.

  bool operator==(const UnitSlot&) const = default;
};

// `unit_index` counts the data units, then the parity units.
UnitSlot make_unit_slot(MirrorId mirror_id, const Layer& layer, size_t unit_index);

// Returns the group that occurs most often, the lowest of those, or nullopt if there is none.
std::optional<PlacementGroupId> find_home_group(std::span<const PlacementGroupId> group_ids);

// The domains that the blobs of one chunk occupy.
class ChunkPlacement {
 public:
  ChunkPlacement() = default;
  // Starts with the blobs that stay when `plan` is carried out.
  ChunkPlacement(const Chunk& chunk, const ResyncPlan& plan, const ClusterMap& map);

  void add_unit(UnitSlot slot, const TargetInfo& target);
  void remove_unit(const UnitSlot& slot, DomainId domain_id);
  bool is_allowed(const UnitSlot& slot, DomainId domain_id) const;
  bool uses_domain(DomainId domain_id) const;
  // Returns the group of the pool that holds the most units of `generation`.
  std::optional<PlacementGroupId> get_home_group(PoolId pool_id, Generation generation) const;
  size_t get_unit_count() const { return units_.size(); }

  // Gives each slot its own candidate, or returns nullopt if the rule allows no such choice. `candidates` are
  // in distinct domains, best first; domains that the chunk does not use yet come before all others.
  std::optional<std::vector<const TargetInfo*>> match_targets(
      std::span<const UnitSlot> slots, std::vector<const TargetInfo*> candidates) const;

 private:
  struct PlacedUnit {
    UnitSlot slot;
    DomainId domain_id{};
    PoolId pool_id{};
    PlacementGroupId group_id{};
  };

  std::vector<PlacedUnit> units_;
  bool requires_unused_domains_ = false;
};

// Returns the placement of one generation's layers. Only those depend on each other, and all layers together
// may use every domain.
ChunkPlacement make_generation_placement(Chunk chunk, const ResyncPlan& plan, const ClusterMap& map,
                                         Generation generation);

// Returns the blobs of the chunk's current copies that must move to satisfy the rule.
std::vector<BlobId> find_misplaced_blobs(const Chunk& chunk, const ResyncPlan& plan, const ClusterMap& map);

// True if a blob of a current copy shares a domain with a unit of another mirror and the same generation. The
// rule allows that, but it lowers the fault tolerance.
bool has_colocated_blobs(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);
// True if colocated or displaced blobs may move to the target.
bool accepts_moved_blobs(const TargetInfo& target);
// Returns the colocated blobs, as far as unused domains of their pools accept them.
std::vector<BlobId> find_colocated_blobs(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

}  // namespace ridge
