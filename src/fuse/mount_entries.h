#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace ridge {

// A line of proc_pid_mountinfo(5).
struct MountEntry {
  uint64_t mount_id = 0;
  uint64_t parent_id = 0;
  dev_t device_id = 0;
  std::string root_path;  // In the mounted file system.
  std::string path;       // From the thread's root directory.
  bool is_writable = false;
  bool is_unprivileged = false;  // A FUSE mount of a user other than root.
};

// Returns the mounts below the thread's root directory, or none if the thread cannot be inspected.
std::vector<MountEntry> read_mount_entries(pid_t thread_id);

}  // namespace ridge
