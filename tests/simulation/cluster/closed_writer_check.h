#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// A writer closes its file, and neither releases its range lease nor answers the recall. When the shard
// removes that writer, all requests that wait for the lease must continue.
Task<> check_closed_writer(SimulatedCluster& cluster, Client& client);

}  // namespace ridge
