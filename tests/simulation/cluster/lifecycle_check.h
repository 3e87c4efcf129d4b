#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, whose rules convert and expire files while clients rewrite, read and move them, and
// nodes and clocks fail. No file may lose a write or expire early, and the rules must finish afterwards.
Task<> check_lifecycle_rules(Simulator& simulator);

}  // namespace ridge
