#pragma once

#include "client/client.h"
#include "simulation/cluster/scenario.h"

namespace ridge {

// Rolls back or pauses storage servers between the storing of bytes and the end of the call that confirms
// them, which random faults seldom do in a way that a checker can attribute. The cluster has no files.
Task<> check_damaged_saves(SimulatedCluster& cluster, Client& client, const Scenario& scenario);

}  // namespace ridge
