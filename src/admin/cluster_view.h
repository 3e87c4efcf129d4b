#pragma once

// What the operator functions share: a fresh view of the servers, and requests to all shards.

#include <vector>

#include "cluster/all_shards.h"
#include "cluster/target_states.h"

namespace ridge {

// A wait that finds unplaceable files continues for this long if space may be about to return.
inline constexpr Duration kUnplaceableGracePeriod = 10s;
// Even a wait with a deadline that has passed has this long to find that nothing is pending.
inline constexpr Duration kMinWaitTime = 250ms;

// The targets of `unreachable_target_ids` are kDown in its `map`.
struct ClusterView : GetClusterStatusReply {
  std::vector<TargetId> unreachable_target_ids;  // Up in the root group's map, but they did not answer.
};

enum class ProbeMode : uint8_t {
  kNone,  // The view is about a second old. Otherwise it is no older than the call.
  kAll,
  kSkipStraggler,  // See GetClusterStatusRequest::should_skip_straggler.
};

Task<Result<ClusterView>> fetch_cluster_view(ClusterConnection& connection, ProbeMode mode = ProbeMode::kAll);

// Returns the sorted names of the servers with a target that is down.
std::vector<std::string> list_down_servers(const ClusterMap& map);

}  // namespace ridge
