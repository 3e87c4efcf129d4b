#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client_options.h"

namespace ridge {

struct MountOptions {
  std::string mount_point;  // Absolute.
  // The source in /proc/self/mountinfo: the absolute path of the client configuration.
  std::string source_name;
  ClientOptions client;
  // Passed to libfuse, such as "ro" and "allow_other".
  std::vector<std::string> fuse_options;
};

// Applies a list like the fourth field of /etc/fstab, and the defaults. Set `options.client` first.
Status apply_mount_options(const std::vector<std::string>& names, MountOptions& options);

// Connects and mounts, calls `report_ready`, and serves the kernel until the file system is unmounted or the
// process gets SIGTERM or SIGINT. It then commits the buffered writes. It needs a RealRuntime.
Task<Status> run_mount(MountOptions options, std::function<void()> report_ready);

}  // namespace ridge
