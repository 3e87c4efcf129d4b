#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// One user commits the first copy of a file that all users may write, and claims its resync. A second user,
// who knows that commit and its receipts, must not be able to attach a copy or to keep the claim alive.
Task<> check_user_redundancy(SimulatedCluster& cluster, Client& admin_client);

}  // namespace ridge
