#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// Connects with a user key whose only group is `user_id`.
Task<Result<std::unique_ptr<Client>>> connect_user(SimulatedCluster& cluster, uint32_t user_id);

// One user commits the first copy of a file that all users may write, and claims its resync. A second user,
// who knows that commit and its receipts, must not be able to attach a copy or to keep the claim alive.
Task<> check_user_redundancy(SimulatedCluster& cluster, Client& admin_client);

}  // namespace ridge
