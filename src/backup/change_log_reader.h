#pragma once

#include <functional>

#include "cluster/connection.h"
#include "protocol/change_log.h"

namespace ridge {

struct BatchPosition {
  uint64_t sequence = 0;
  size_t restore_count = 0;            // The restores and overrides between the backup and the batch.
  bool is_undone = false;              // A restore or an override has taken the batch back.
  bool survives_next_restore = false;  // The next restore or override kept the batch.
};

using InodeChangeVisitor = std::function<void(const BatchPosition& position, const InodeChange& change)>;

// Visits the changes of one shard between the backup that holds `backup_state` and the call. A batch may come
// more than once, and out of order. If some may be missing, it visits the others and then fails with
// kDataUnavailable. If a restore or an override has followed the backup, it returns the
// ChangeLogPage::write_time of the page before the last one's first page, or zero if there is none.
Task<Result<std::optional<WallTime>>> read_change_log(ClusterConnection& connection, ShardId shard_id,
                                                      ChangeLogState backup_state,
                                                      InodeChangeVisitor visitor);

}  // namespace ridge
