#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, and stops a rack for maintenance while the root group fails over, wall clocks jump
// and another server dies. Only stripes without redundancy may be rebuilt before the maintenance expires,
// those must be rebuilt before any failure delay ends, and the rest afterwards.
Task<> check_maintenance(Simulator& simulator);

}  // namespace ridge
