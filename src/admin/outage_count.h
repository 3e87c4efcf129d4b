#pragma once

#include "cluster/connection.h"
#include "protocol/namespace_types.h"

namespace ridge {

// Counts the files below `directory_id` that TreeTotals counts as protected, but that the targets which are
// down in `map` leave without redundancy. It reads all chunks on those targets. Needs format version 6.
Task<Result<uint64_t>> count_files_exposed_by_outage(ClusterConnection& connection, Credentials credentials,
                                                     InodeId directory_id, const ClusterMap& map);

}  // namespace ridge
