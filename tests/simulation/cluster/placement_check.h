#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, with several pools and placement groups. Writes, repair, a drain and rebalancing
// must displace no blob. After faults, conversions, splits, new groups and a restore, every blob must return
// to its pool and group. Only repair may leave a full pool.
Task<> check_pools_and_groups(Simulator& simulator);

}  // namespace ridge
