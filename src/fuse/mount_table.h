#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "runtime/real/unique_descriptor.h"

namespace ridge {

struct MountPoint {
  uint64_t mount_id = 0;
  std::vector<std::string> names;  // The components of its path.
  bool is_writable = false;
};

// Lists where this process's mount namespace has the root of one file system.
class MountPointTable {
 public:
  explicit MountPointTable(dev_t device_id);

  // Returns the current mounts that have no other mount on or below them, so that no path leaves them.
  std::shared_ptr<const std::vector<MountPoint>> list_mount_points();

 private:
  const dev_t device_id_;
  const UniqueDescriptor change_monitor_;
  std::shared_ptr<const std::vector<MountPoint>> mount_points_;
};

}  // namespace ridge
