#pragma once

#include "simulation/cluster/scenario.h"
#include "support/simulated_cluster.h"

namespace ridge {

// While its shard fails over repeatedly, a session with an open file expires exactly if it stays silent for
// the timeout. No other fault may be active.
Task<> check_silent_session(SimulatedCluster& cluster, const Scenario& scenario);

}  // namespace ridge
