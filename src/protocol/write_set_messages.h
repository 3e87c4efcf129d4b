#pragma once

// A write set is the few targets on which one writer stores its new blobs. See docs/scaling.md.

#include <optional>
#include <vector>

#include "layout/cluster_map.h"
#include "rpc/message.h"

namespace ridge {

inline constexpr uint32_t kMaxWriteSetWidth = 128;

// True if the target may be a member of a write set.
inline bool is_target_assignable(const TargetInfo& target) {
  return is_target_writable(target) && target.health == TargetHealth::kHealthy && target.available_bytes > 0;
}

struct AssignWriteSetReply {
  std::vector<TargetId> target_ids;  // The whole set. It is narrower than requested if targets are lacking.
  uint64_t quota_bytes = 0;          // The writer replaces a member after it has sent this much there.
};

// To the root group. The assignment is advice, which nothing enforces or stores. Safe to retry.
struct AssignWriteSetRequest {
  static constexpr MethodId kMethod = 283;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = AssignWriteSetReply;

  uint32_t width = 0;  // It and the length of each list are at most kMaxWriteSetWidth.
  std::vector<TargetId> kept_target_ids;
  std::vector<TargetId> avoided_target_ids;
  // The writer has been idle. Its members count as new ones, and those with too many writers are replaced.
  bool is_resuming = false;
  PoolId pool_id{};
  // The set lies in one placement group. Without this, the root group chooses one, if possible with
  // `domain_count` failure domains. It keeps no member of another.
  std::optional<PlacementGroupId> group_id;
  uint32_t domain_count = 0;
};

}  // namespace ridge
