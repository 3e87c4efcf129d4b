#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, and stops or cuts off a metadata node or a rack. No call may take over 2 s or 1 s
// of virtual time. A new leader must reveal no change while a lease of its predecessor is valid.
Task<> check_failover(Simulator& simulator);

}  // namespace ridge
