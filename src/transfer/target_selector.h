#pragma once

#include <map>

#include "protocol/write_set_messages.h"
#include "transfer/write_set.h"

namespace ridge {

// When a blob may go to another pool than that of its mirror.
enum class PoolFallback : uint8_t {
  kUnlessFull,  // If too few failure domains of the pool answer.
  kAlways,      // Also if the pool is full. For repair.
  kFirst,       // The same, once the pool has turned out to be full.
  kNever,
};

// Where the units of one stripe should go.
struct TargetPreference {
  PoolId pool_id{};
  std::optional<PlacementGroupId> group_id;  // Without it, any one group.
  bool requires_group = false;
  PoolFallback pool_fallback = PoolFallback::kUnlessFull;
};

// Orders the targets for one writer's new blobs: the members of a write set, the rest of its placement group,
// the rest of its pool, and other pools. See docs/placement.md.
class TargetSelector {
 public:
  TargetSelector(ClusterConnection& connection, const TargetMonitor& monitor, const DiskMonitor& disks,
                 WriteSetOptions options)
      : connection_(connection), monitor_(monitor), disks_(disks), options_(options) {}

  // Each pool has one set that drifts between groups, and one for each other group that the writer has
  // needed. The result lives as long as the selector.
  WriteSet& get_write_set(const TargetPreference& preference);
  bool is_healthy(const TargetInfo& target) const {
    return is_target_assignable(target) && !monitor_.is_suspect(target.id);
  }

  // Returns writable targets in distinct domains, best first, until `slots.size()` of them are in domains
  // that `placement` does not use. Other pools supply only what `slots` need for any placement. The targets
  // point into the connection's map.
  std::vector<const TargetInfo*> list_candidates(const TargetPreference& preference,
                                                 std::span<const UnitSlot> slots,
                                                 const ChunkPlacement& placement,
                                                 std::span<const TargetId> excluded_target_ids);
  // Returns the best writable target of each domain of the pool.
  std::vector<const TargetInfo*> list_domain_candidates(const TargetPreference& preference,
                                                        std::span<const TargetId> excluded_target_ids) {
    return list_pool_candidates(preference, SIZE_MAX, {}, excluded_target_ids);
  }
  // Returns up to `count` healthy targets of one group, in distinct domains that `placement` does not use.
  std::vector<TargetId> list_alternatives(TargetPreference preference, size_t count,
                                          const ChunkPlacement& placement,
                                          std::span<const TargetId> excluded_target_ids);

 private:
  std::vector<const TargetInfo*> list_pool_candidates(const TargetPreference& preference, size_t unit_count,
                                                      const ChunkPlacement& placement,
                                                      std::span<const TargetId> excluded_target_ids);
  // Returns the writable targets that satisfy `predicate`, in random order: the healthy ones first, and among
  // equals those of `preferred_group_id`, or without it those on flash.
  template <typename Predicate>
  std::vector<const TargetInfo*> draw_targets(std::span<const TargetId> excluded_target_ids,
                                              Predicate predicate,
                                              std::optional<PlacementGroupId> preferred_group_id) const;

  ClusterConnection& connection_;
  const TargetMonitor& monitor_;
  const DiskMonitor& disks_;
  WriteSetOptions options_;
  std::map<std::pair<PoolId, std::optional<PlacementGroupId>>, WriteSet> write_sets_;
};

}  // namespace ridge
