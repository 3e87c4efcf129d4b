#pragma once

#include "node/options.h"

namespace ridge {

// While a group of `host` has no leader, it searches `meta_addresses` for voters whose disks have moved, and
// tells `host` their addresses. Never returns.
Task<> track_moved_members(const NodeOptions& options, uint32_t thread_index, ReplicaHost& host);

}  // namespace ridge
