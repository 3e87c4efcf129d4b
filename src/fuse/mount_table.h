#pragma once

#include <absl/container/btree_map.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "runtime/real/unique_descriptor.h"
#include "runtime/task_group.h"

namespace ridge {

struct DirectoryIdentity {
  auto operator<=>(const DirectoryIdentity&) const = default;

  uint64_t mount_id = 0;
  uint64_t inode_number = 0;
};

// It sends no request to the file system.
std::optional<DirectoryIdentity> identify_directory(const std::string& path);

struct MountPoint {
  uint64_t mount_id = 0;
  std::vector<std::string> names;  // The components of its path.
  std::string root_path;           // In the file system. It is "/" unless a subdirectory is bound.
  bool is_writable = false;
};

// Lists where threads see one file system, by their root directories and mount namespaces.
class MountPointTable {
 public:
  explicit MountPointTable(dev_t device_id) : device_id_(device_id) {}

  // Returns the current mounts that have no other mount on or below them, so that no path leaves them.
  // Returns null if the thread cannot be inspected. The result is valid until the next call or suspension.
  const std::vector<MountPoint>* list_mount_points(pid_t thread_id);

 private:
  struct View {
    UniqueDescriptor change_monitor;
    std::vector<MountPoint> mount_points;
    bool is_used = false;  // Since its creation, or the last pass of erase_unused_views().
  };

  Task<> erase_unused_views();

  const dev_t device_id_;
  // By the root directory. Each mount namespace has its own mount ids.
  absl::btree_map<DirectoryIdentity, View> views_;
  TaskGroup expiry_task_;
};

}  // namespace ridge
