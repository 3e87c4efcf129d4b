#pragma once

#include <vector>

#include "cluster/connection.h"
#include "transfer/target_monitor.h"

namespace ridge {

// A unit of at least this size gains nothing from batching, and is worth a query for its targets' load.
inline constexpr uint64_t kLargeUnitSize = 192 * kKiB;

// Asks each target how busy its disk is, and returns `target_ids` with the least busy first. Targets that are
// down, suspect or silent come last.
Task<std::vector<TargetId>> sort_targets_by_load(ClusterConnection& connection, TargetMonitor& monitor,
                                                 std::vector<TargetId> target_ids);

// True if the oldest write of `target_id` has taken far longer than three quarters of `peer_ids` would need
// for the same bytes. That tells a slow disk from one with a long queue. A target that does not answer counts
// with `request_age`, the time for which the caller has waited.
Task<bool> is_load_outlier(ClusterConnection& connection, TargetMonitor& monitor, TargetId target_id,
                           std::vector<TargetId> peer_ids, Duration request_age);

}  // namespace ridge
