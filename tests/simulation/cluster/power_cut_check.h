#pragma once

#include "simulation/simulator.h"

namespace ridge {

// Cuts the power of a cluster with five metadata nodes, of which one stays silent. Without an old metadata
// disk the others must serve within 90 s, and they must never serve without an acknowledged name.
Task<> check_power_cut(Simulator& simulator);

}  // namespace ridge
