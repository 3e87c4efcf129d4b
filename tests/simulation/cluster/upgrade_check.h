#pragma once

#include "simulation/simulator.h"

namespace ridge {

// Upgrades, rolls back and crashes nodes under the load of an older and a newer client, and then
// finalizes. Each node must start with either program until that succeeds, and no file may be lost.
Task<> check_upgrade(Simulator& simulator);

}  // namespace ridge
