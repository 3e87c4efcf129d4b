#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// Fills a healthy cluster while resync is paused, nodes restart and servers join. Every file that was
// accepted must then become protected.
Task<> check_full_cluster(SimulatedCluster& cluster, Client& client);

}  // namespace ridge
