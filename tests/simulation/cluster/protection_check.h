#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, and changes a file during its repair, a drain or an unfinished conversion. A wait
// may succeed only once the file is protected, and must succeed then. Consecutive seeds take the cases in
// turn.
Task<> check_protection(uint64_t seed);

}  // namespace ridge
