#pragma once

#include <span>
#include <vector>

#include "protocol/write_set_messages.h"

namespace ridge {

// Chooses the members of write sets by deficit round robin. Each assignment gives all targets credit in
// proportion to their free space, and a new membership costs one. So the writers that are active cover the
// targets evenly. Ties are random, so that sets overlap in ever new ways. A set lies in one placement
// group, and moves to another once that has clearly more credit.
class WriteSetAssigner {
 public:
  // `targets` is parallel to ClusterMap::targets.
  Result<std::vector<TargetId>> assign_targets(const AssignWriteSetRequest& request,
                                               std::span<const TargetInfo* const> targets);

 private:
  PlacementGroupId select_group(const AssignWriteSetRequest& request,
                                std::span<const TargetInfo* const> targets) const;

  std::vector<double> credits_;  // Parallel to ClusterMap::targets.
};

// Returns AssignWriteSetReply::quota_bytes for targets that hold `live_bytes` in total.
uint64_t get_member_quota_bytes(uint64_t live_bytes, uint64_t target_count);

}  // namespace ridge
