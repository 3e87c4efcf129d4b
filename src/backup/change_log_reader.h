#pragma once

#include <functional>

#include "cluster/connection.h"
#include "protocol/change_log.h"

namespace ridge {

// `is_undone` is set if a restore or an override has taken the change back.
using InodeChangeVisitor = std::function<void(uint64_t sequence, const InodeChange& change, bool is_undone)>;

// Visits the changes of one shard between the backup that holds `backup_state` and the call. A batch may come
// more than once, and out of order. If some may be missing, it visits the others and then fails with
// kDataUnavailable.
Task<Status> read_change_log(ClusterConnection& connection, ShardId shard_id, ChangeLogState backup_state,
                             InodeChangeVisitor visitor);

}  // namespace ridge
