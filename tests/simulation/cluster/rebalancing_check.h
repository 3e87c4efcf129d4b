#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, and adds servers while another is down. Background rebalancing must fill them, also
// beside crashes. No move may lower a file's fault tolerance or divide a stripe.
Task<> check_rebalancing(Simulator& simulator);

}  // namespace ridge
