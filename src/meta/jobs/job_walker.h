#pragma once

#include "meta/jobs/job_run.h"
#include "meta/namespace/namespace.h"

namespace ridge {

// Sends the steps of `run` to the shards, and returns once all have replied. It handles only directories, and
// holds one page of their names for each level and task. It starts a task only while `task_permits` has one.
Task<> walk_job_tree(Namespace& services, TreeJobRun& run, Semaphore& task_permits);

}  // namespace ridge
