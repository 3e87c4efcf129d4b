#pragma once

// Requests of operators to one thread of a storage server, at kNodeRoute. Both are safe to retry, and fail
// with kNotDirectory if `directory` is not a target directory of that thread.

#include <string>

#include "base/ids.h"
#include "rpc/message.h"

namespace ridge {

// Closes the target in `directory`, so that its disk can be unmounted.
struct DetachDiskRequest {
  static constexpr MethodId kMethod = 275;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;

  std::string directory;
};

struct AttachDiskReply {
  TargetId target_id{};
};

// Opens and registers the target in `directory`. An empty directory becomes a new target.
struct AttachDiskRequest {
  static constexpr MethodId kMethod = 276;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = AttachDiskReply;

  std::string directory;
};

}  // namespace ridge
