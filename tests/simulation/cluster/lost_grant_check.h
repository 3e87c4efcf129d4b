#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// A new client cancels the request that brings its first lease. Without a fault, a change by `client` must
// not have to wait for that lease to expire.
Task<> check_lost_grant(SimulatedCluster& cluster, Client& client);

}  // namespace ridge
