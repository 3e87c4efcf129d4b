#pragma once

#include <absl/container/flat_hash_map.h>

#include "vfs/caller_inspector.h"

namespace ridge {

// Tells whether the getattr of a directory is only the permission check of a path walk, so that its reply
// needs no current times and counts. Unlike the WalkTracker, it sees only the steps that are not cached.
class PermissionCheckDetector {
 public:
  explicit PermissionCheckDetector(CallerInspector& inspector) : inspector_(inspector) {}

  // `name` is the directory's. Returns false if the call is unknown.
  Task<bool> is_permission_check(pid_t thread_id, std::string name);
  // The thread's walk may continue with a path that is not in its call.
  void record_readlink(pid_t thread_id);

 private:
  CallerInspector& inspector_;
  // The first call of each thread that was inspected after its readlink, until it makes another one.
  absl::flat_hash_map<pid_t, std::optional<PathCall>> symlink_calls_;
  size_t max_thread_count_ = 0;
};

}  // namespace ridge
