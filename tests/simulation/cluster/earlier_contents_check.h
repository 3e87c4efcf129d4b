#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// A private file is overwritten in random ranges and then made readable. Its new reader must get the present
// bytes, and no others from a target or from a split mirror. Call it while there is no fault.
Task<> check_earlier_contents(SimulatedCluster& cluster, Client& admin_client);

}  // namespace ridge
