#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster. An analyst's requests must overtake a storm on a metadata thread and on a disk,
// scans must pause for clients and still do their work, and a cap must hold for all clients together, also
// after a failover.
Task<> check_fairness(Simulator& simulator);

}  // namespace ridge
