#pragma once

#include <absl/functional/function_ref.h>

#include "base/inode_set.h"
#include "client/namespace/tree_walk.h"
#include "cluster/connection.h"

namespace ridge {

// Succeeds only if a walk of `root_id` that began at `start_time` has missed no file because of a rename.
// `is_listed` tells whether the walk has found a file. Returns kConflict if it may have missed one.
Task<Status> check_moved_files(ClusterConnection& connection, InodeId root_id, TimePoint start_time,
                               absl::FunctionRef<bool(InodeId)> is_listed);

// A walk that has changed a setting which new directories inherit.
struct DirectoryWalk {
  Credentials credentials;
  InodeId root_id{};
  TimePoint start_time;
  InodeSet visited_ids;
  // Sets the setting of one directory. Returns false if the directory already had it.
  std::function<Task<Result<bool>>(InodeId)> update_directory;
};

// Updates the directories that renames have hidden from `walk`, and all below them. Returns kConflict if the
// renames keep it from finishing.
Task<Status> update_moved_directories(NamespaceClient& names, ClusterConnection& connection,
                                      DirectoryWalk walk);

}  // namespace ridge
