#pragma once

#include "meta/jobs/job_run.h"
#include "meta/namespace/namespace.h"

namespace ridge {

// What the walks that share it may have in progress together.
struct JobWalkBudget {
  explicit JobWalkBudget(uint64_t max_task_count) : task_permits(max_task_count) {}

  Semaphore task_permits;
  Semaphore long_path_bytes{2 * kMiB};  // A step holds several copies of its path.
};

// Sends the steps of `run` to the shards, and returns once all have replied. It handles only directories, and
// holds one page of their names for each level and task. It starts a task only while `budget` has one.
Task<> walk_job_tree(Namespace& services, TreeJobRun& run, JobWalkBudget& budget);

}  // namespace ridge
