#pragma once

#include "support/simulation_test.h"

namespace ridge {

// Checks the sweeps, scrub and index limit of a rotating target, and the small files and failure delays of a
// pool of them.
Task<> check_rotating_disks(Simulator& simulator);

}  // namespace ridge
