#pragma once

#include "cluster/connection.h"
#include "protocol/space_messages.h"

namespace ridge {

// Returns the bytes that a purge of the pool's trash would free, or 0 if no answer comes within a few
// seconds.
Task<uint64_t> measure_trash(ClusterConnection& connection, PoolId pool_id);
// For a write that needs space on some of the pool's `full_target_ids`. Returns true if a purge of the trash
// makes a retry useful. `round_id` is zero at first, and changes when a purge has freed its space.
Task<bool> reclaim_trash(ClusterConnection& connection, PoolId pool_id, std::vector<TargetId> full_target_ids,
                         uint64_t& round_id);
// Returns no activity if no answer comes within a few seconds.
Task<GetSpaceActivityReply> get_space_activity(ClusterConnection& connection);

}  // namespace ridge
