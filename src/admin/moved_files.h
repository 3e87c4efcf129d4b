#pragma once

#include <absl/functional/function_ref.h>

#include "cluster/connection.h"

namespace ridge {

// Succeeds only if a walk of `root_id` that began at `start_time` has missed no file because of a rename.
// `is_listed` tells whether the walk has found a file. Returns kConflict if it may have missed one.
Task<Status> check_moved_files(ClusterConnection& connection, InodeId root_id, TimePoint start_time,
                               absl::FunctionRef<bool(InodeId)> is_listed);

}  // namespace ridge
