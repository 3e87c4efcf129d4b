#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// Gives a file a second mirror that is stale in one chunk and current in another. That mirror must neither
// answer a read while the first is down, nor be split off with a mix of generations. It needs an idle
// cluster.
Task<> check_stale_mirror(SimulatedCluster& cluster, Client& client);

}  // namespace ridge
