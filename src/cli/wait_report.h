#pragma once

#include "admin/cluster_admin.h"
#include "cli/session.h"

namespace ridge {

using ClusterWait = std::function<Task<Result<WaitResult>>(ClusterConnection&, WaitOptions)>;

// Runs wait_for_resync() or wait_for_repair() with a progress line, prints the outcome and returns its exit
// code.
Task<Result<ExitCode>> run_cluster_wait(ClusterWait wait, ClusterContext context);
// The same, without a write to standard output.
Task<Result<ExitCode>> run_silent_cluster_wait(ClusterWait wait, ClusterContext context);

}  // namespace ridge
