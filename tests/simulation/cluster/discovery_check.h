#pragma once

#include "simulation/simulator.h"

namespace ridge {

// Adds metadata nodes until the root group has no replica on a configured node, and crashes all nodes. With
// one configured node running, all servers, an existing client and a new client must find the root group.
Task<> check_discovery(Simulator& simulator);

}  // namespace ridge
