#pragma once

// Moves blobs until each target holds its share: the same fraction of its capacity as the whole cluster.

#include "cluster/connection.h"

namespace ridge {

struct RebalanceOptions {
  // Nothing moves unless some target differs from its share by more than this fraction of it.
  double tolerance = 0.1;
  bool is_dry_run = false;
};

struct RebalanceResult {
  // The targets above their share at the start, and their bytes above it.
  uint64_t overfull_target_count = 0;
  uint64_t excess_bytes = 0;
  uint64_t moved_bytes = 0;
};

// Returns once every target is within half of the tolerance, or no blob can move.
Task<Result<RebalanceResult>> rebalance_targets(ClusterConnection& connection, RebalanceOptions options = {});

// Checks the targets at each `interval`, and rebalances them if they stay uneven. It moves few blobs at a
// time, and yields to resync and repair. It runs until it is cancelled.
Task<> rebalance_in_background(ClusterConnection& connection, Duration interval);

}  // namespace ridge
