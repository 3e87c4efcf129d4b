#pragma once

#include "cluster/connection.h"

namespace ridge {

// Succeeds if each group has a serving leader, and its voters are the replicas in the map and have caught up.
// Otherwise the error names the first group that does not. It checks once, and needs a Role::kAdmin key.
Task<Status> check_metadata_health(ClusterConnection& connection);

// Fails if one of `addresses` has a running metadata node that waits to join. Call it before
// check_metadata_health(), which considers only the nodes of the map.
Task<Status> check_joining_nodes(ClusterConnection& connection, std::vector<Address> addresses);

// Succeeds if each of the storage servers has `target_count` targets that are up and answer now, and every
// metadata thread that answers has a map that says so. It checks once, and needs a Role::kAdmin key.
Task<Status> check_storage_health(ClusterConnection& connection, std::vector<std::string> server_names,
                                  uint32_t target_count = 1);

}  // namespace ridge
