#pragma once

#include "cluster/connection.h"

namespace ridge {

// True if each lost file of the shard only lacks bytes that were never saved, and its other bytes stay
// readable while `server_names` are stopped. False if the caller may not read one of them.
Task<Result<bool>> are_lost_files_unaffected(ClusterConnection& connection, ShardId shard_id,
                                             std::span<const std::string> server_names);

}  // namespace ridge
