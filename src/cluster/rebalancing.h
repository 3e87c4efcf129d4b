#pragma once

// Moves blobs until each target holds its share: the same fraction of its capacity as its whole pool.
// Targets that are down, failed or draining take no part, and the others are balanced against each other.

#include <absl/container/btree_map.h>

#include "cluster/connection.h"
#include "protocol/space_messages.h"
#include "runtime/task_group.h"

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

// Returns once every target is within half of the tolerance of its placement group, and every group
// within a quarter of it, or no blob can move.
Task<Result<RebalanceResult>> rebalance_targets(ClusterConnection& connection, RebalanceOptions options = {});

// Checks the targets at each `interval`, and rebalances each pool that stays uneven, independently of the
// others. It yields to resync and repair. An `interval` of zero turns it off.
class BackgroundRebalancer {
 public:
  BackgroundRebalancer(ClusterConnection& connection, Duration interval);

  Task<Result<StartRebalancingReply>> start_rebalancing(const Identity& caller,
                                                        StartRebalancingRequest request);

 private:
  struct PoolState {
    bool is_running = false;
    TimePoint next_request_time = TimePoint::min();  // An earlier request starts nothing.
  };

  Task<std::vector<PoolId>> list_uneven_pools();
  void start_run(PoolId pool_id);
  Task<> rebalance_pool(PoolId pool_id);
  Task<> run_checks();

  ClusterConnection& connection_;
  Duration interval_;
  absl::btree_map<PoolId, PoolState> pools_;
  TimePoint next_measurement_time_ = TimePoint::min();  // An earlier request uses `uneven_pool_ids_`.
  std::vector<PoolId> uneven_pool_ids_;
  Semaphore request_mutex_{1};
  TaskGroup tasks_;
};

}  // namespace ridge
