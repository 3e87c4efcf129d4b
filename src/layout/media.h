#pragma once

// The devices of pools and targets. TargetInfo::is_rotational is true only if the kernel or the operator says
// that the server's disks rotate.

#include "layout/cluster_map.h"

namespace ridge {

// True if a target of the pool that is not failed rotates.
bool is_pool_rotational(const ClusterMap& map, PoolId pool_id);
// True if the target rotates, or the name of its pool starts with "disk" or "hdd". Reads and the change log
// prefer other targets.
bool is_on_disk_tier(const ClusterMap& map, const TargetInfo& target);

}  // namespace ridge
