#include "cluster/target_states.h"

#include <algorithm>

namespace ridge {
namespace {

// True if the same targets have `state` in both maps, and none may have lost blobs.
bool has_same_targets_in_state(const ClusterMap& earlier, const ClusterMap& later, TargetState state) {
  return std::ranges::all_of(earlier.targets, [&](const TargetInfo& target) {
    const TargetInfo* later_target = later.find_target(target.id);
    return later_target != nullptr && later_target->reconcile_sequence == target.reconcile_sequence &&
           (later_target->state == state) == (target.state == state);
  });
}

}  // namespace

bool has_down_target(const ClusterMap& map) {
  return std::ranges::count(map.targets, TargetState::kDown, &TargetInfo::state) > 0;
}

bool has_same_readable_blobs(const ClusterMap& earlier, const ClusterMap& later) {
  return has_same_intact_blobs(earlier, later) &&
         has_same_targets_in_state(earlier, later, TargetState::kDown);
}

bool has_same_intact_blobs(const ClusterMap& earlier, const ClusterMap& later) {
  return has_same_targets_in_state(earlier, later, TargetState::kFailed);
}

}  // namespace ridge
