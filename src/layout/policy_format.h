#pragma once

#include <span>
#include <string>

#include "layout/cluster_map.h"
#include "layout/policy.h"

// Policies as the options of the command line, for its output and for the audit log.

namespace ridge {

const char* format_sync_mode(SyncMode mode);

// Returns text such as " --ec 8+2", or an empty string if `geometry` has no parity.
std::string format_parity_option(Geometry geometry);

// Returns text such as " --pool flash,disk", or an empty string if there are no `pool_ids`.
std::string format_pool_option(std::span<const PoolId> pool_ids, const ClusterMap& map);

// Returns text such as "-N 1 --ec 8+2 --sync delayed", without the pools.
std::string format_policy(const Policy& policy);

}  // namespace ridge
