#pragma once

#include "cluster/connection.h"

namespace ridge {

// Returns the bytes that a purge of the pool's trash would free, or 0 if no answer comes within a few
// seconds.
Task<uint64_t> measure_trash(ClusterConnection& connection, PoolId pool_id);
// For a write that has found no space. Returns true if the pool had trash, whose purge makes a retry useful.
Task<bool> reclaim_trash(ClusterConnection& connection, PoolId pool_id);

}  // namespace ridge
