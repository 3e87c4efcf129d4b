#pragma once

#include <vector>

#include "protocol/session_messages.h"

namespace ridge {

// A query like those of queries.h, for a command that uses the mount's key instead of a channel. The value is
// a MountFences, and the error is kIo if a lost lock fences the caller.
inline constexpr char kFenceQuery[] = "system.ridge.fence";

struct MountFences {
  std::vector<SessionFence> fences;  // Those that the caller's changes on the mount carry.
};

}  // namespace ridge
