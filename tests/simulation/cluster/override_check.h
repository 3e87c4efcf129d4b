#pragma once

#include "support/simulated_cluster.h"

namespace ridge {

// Starts its own cluster, renames, links and unlinks files while one metadata node is down, and overrides
// some shards on that node. Clients use and remove the remaining names from that moment on, while metadata
// nodes fail. No file may be deleted while it has a name, and every file without a name must be deleted.
Task<> check_override(Simulator& simulator);

}  // namespace ridge
