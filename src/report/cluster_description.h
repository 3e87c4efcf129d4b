#pragma once

// The JSON that the commands and the status page share.

#include <vector>

#include "admin/cluster_admin.h"
#include "report/text.h"

namespace ridge {

// Stores the object of `ridge status` in `object`, within seconds even if shards are unavailable.
Task<Status> describe_cluster(ClusterConnection& connection, const ClusterView& cluster, Json& object);
// Adds the backlog and the rate to `object`.
Task<Status> describe_resync(ClusterConnection& connection, const PartialFileStatus& files, Json& object);
// Returns the default policy if the root directory's shard does not answer.
Task<Policy> fetch_root_policy(ClusterConnection& connection);
// The available and writable bytes are those for `policy`.
Json describe_space(const GetClusterStatusReply& cluster, const Policy& policy, const FileCounts& counts);

std::vector<Json> list_server_rows(const GetClusterStatusReply& status);
std::vector<Json> list_target_rows(const GetClusterStatusReply& status);

}  // namespace ridge
