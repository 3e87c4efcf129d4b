#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace ridge {

// The mounts of a benchmark on this host. They end with this object or with this process.
class MountPool {
 public:
  MountPool() = default;
  MountPool(const MountPool&) = delete;
  ~MountPool();

  // Returns once `count` mounts serve, each on a new temporary directory. They have the default options but
  // no data cache, because their only reads verify the servers.
  Status start_mounts(const std::string& config_path, uint32_t count);
  const std::vector<std::string>& get_mount_points() const { return mount_points_; }
  const std::vector<pid_t>& get_pids() const { return pids_; }

 private:
  std::vector<std::string> mount_points_;
  std::vector<pid_t> pids_;
};

}  // namespace ridge
