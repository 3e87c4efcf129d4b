#pragma once

// The three steps that replace the cluster secret. Servers that are at most one step apart accept each other,
// so each step is rolled out to all servers before the next. A step that is out of order is kRefused.

#include "rpc/identity.h"

namespace ridge {

// Adds a new secret, which is accepted but not yet used. Needs an active Runtime.
Result<ClusterSecret> stage_secret(ClusterSecret cluster_secret);
// Derives new keys from the staged secret. Keys of the previous one are still accepted.
Result<ClusterSecret> activate_staged_secret(ClusterSecret cluster_secret);
// Drops the previous secret, and so all of its keys.
Result<ClusterSecret> retire_previous_secret(ClusterSecret cluster_secret);

// Returns "stable", "staged" or "activated".
std::string_view get_rotation_state(const ClusterSecret& cluster_secret);

}  // namespace ridge
