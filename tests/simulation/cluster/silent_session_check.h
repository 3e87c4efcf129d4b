#pragma once

#include "client/client.h"
#include "simulation/cluster/scenario.h"
#include "support/simulated_cluster.h"

namespace ridge {

// While its shard fails over repeatedly, a session with an open file expires exactly if it stays silent for
// the timeout. No other fault may be active.
Task<> check_silent_session(SimulatedCluster& cluster, const Scenario& scenario);
// A file that a silent session has open must survive a failover and an unlink for the retention time.
Task<> check_silent_open(SimulatedCluster& cluster, Client& client, const Scenario& scenario);

}  // namespace ridge
