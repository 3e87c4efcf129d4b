#pragma once

#include <absl/container/btree_map.h>

#include "cluster/connection.h"
#include "protocol/quota_messages.h"

namespace ridge {

Task<Result<TreeReport>> get_tree_report(ClusterConnection& connection, Credentials credentials,
                                         InodeId directory_id);

// Returns the usage of the whole cluster, by uid.
Task<Result<absl::btree_map<uint32_t, Usage>>> list_owner_usage(ClusterConnection& connection);

}  // namespace ridge
