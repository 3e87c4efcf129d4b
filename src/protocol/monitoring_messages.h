#pragma once

#include "protocol/root_messages.h"

namespace ridge {

struct GetTargetStatusReply {
  std::vector<TargetRegistration> targets;
  std::vector<TargetStatus> statuses;  // Parallel to `targets`.
};

// To any thread of a storage server, at kNodeRoute. Unlike a probe, it changes nothing. Safe to retry.
struct GetTargetStatusRequest {
  static constexpr MethodId kMethod = 225;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = GetTargetStatusReply;
};

}  // namespace ridge
