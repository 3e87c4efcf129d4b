#pragma once

#include <functional>

#include "cluster/connection.h"
#include "protocol/change_log.h"

namespace ridge {

using InodeChangeVisitor = std::function<void(uint64_t sequence, const InodeChange& change)>;

// Visits the changes of one shard from the batch `first_sequence` on, which was written after `start_time`.
// Batches come in any order, and once for each copy. If some may be missing, it visits the others and then
// fails with kDataUnavailable.
Task<Status> read_change_log(ClusterConnection& connection, ShardId shard_id, uint64_t first_sequence,
                             WallTime start_time, InodeChangeVisitor visitor);

}  // namespace ridge
