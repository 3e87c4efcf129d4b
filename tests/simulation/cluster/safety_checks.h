#pragma once

#include "client/client.h"
#include "support/simulated_cluster.h"

namespace ridge {

// Kills failure domains one after another. After each, it asks `resync wait`, `status`, `layout` and
// `lost list` about the files at `paths`. What they call readable must be readable, and what they call
// protected must still be readable after the next domain is killed.
Task<> check_safety_reports(SimulatedCluster& cluster, Client& client, std::vector<std::string> paths);

}  // namespace ridge
