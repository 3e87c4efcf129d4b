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
  // Sends reads and writes through the kernel's page cache, which each read checks against the file's size
  // and modification time. That allows shared mmap on Linux before 6.6. It is off because the check costs a
  // round trip and misses a change that keeps both values (journal/023-mount.md).
  bool uses_page_cache = false;
};

// Applies a list like the fourth field of /etc/fstab, and the defaults. Set `options.client` first.
Status apply_mount_options(const std::vector<std::string>& names, MountOptions& options);

// Connects and mounts, calls `report_ready`, and serves the kernel until the file system is unmounted or the
// process gets SIGTERM or SIGINT. It then commits the buffered writes. It needs a RealRuntime.
Task<Status> run_mount(MountOptions options, std::function<void()> report_ready);

}  // namespace ridge
