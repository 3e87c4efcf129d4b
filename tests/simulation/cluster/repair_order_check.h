#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, and destroys a server during a drain, during a repair, or together with another.
// The files with the least redundancy must be repaired while most of the others still wait.
Task<> check_repair_order(Simulator& simulator);

}  // namespace ridge
