#pragma once

#include <set>

#include "cluster/connection.h"
#include "runtime/task_group.h"

namespace ridge {

// Tells the root group about targets that are up in the map, but that this process keeps failing to reach.
class ReachabilityReporter {
 public:
  explicit ReachabilityReporter(ClusterConnection& connection) : connection_(connection) {}

  // Probes the target from now on, until it answers or is no longer up.
  void record_failure(TargetId target_id);

 private:
  Task<> watch_target(TargetId target_id);

  ClusterConnection& connection_;
  const uint64_t reporter_id_ = get_runtime().get_random()();
  std::set<TargetId> watched_ids_;
  TaskGroup tasks_;
};

}  // namespace ridge
