#pragma once

#include "client/client.h"
#include "simulation/cluster/scenario.h"
#include "support/simulated_cluster.h"

namespace ridge {

// A client that sends no request keeps its open file. Once it has closed that, its keep-alives end, and its
// next change still works. No fault may be active.
Task<> check_idle_client(SimulatedCluster& cluster, Client& client, const Scenario& scenario);

}  // namespace ridge
