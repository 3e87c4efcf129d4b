#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client_options.h"
#include "fuse/watchdog_process.h"

namespace ridge {

struct MountOptions {
  std::string mount_point;  // Absolute.
  // The source in /proc/self/mountinfo: the absolute path of the client configuration.
  std::string source_name;
  ClientOptions client;
  // Gives a caller a new kernel inode of a directory whose lock is taken, so that renames and unlinks in it
  // overlap. Ranks that rename in one directory gain about 1.6x. It is off because the kernel then detaches
  // the old inode, with its inotify watches and mount points. Turn it on for compute nodes that use neither
  // (journal/261-parallel-creates.md).
  bool uses_directory_aliases = false;
  bool uses_kernel_timeouts = true;  // Only with leases. See KernelLeases.
  bool uses_polling = true;          // See RequestSpinner.
  // Passed to libfuse, such as "ro" and "allow_other".
  std::vector<std::string> fuse_options;
};

// Applies a list like the fourth field of /etc/fstab, and the defaults. Set `options.client` first.
Status apply_mount_options(const std::vector<std::string>& names, MountOptions& options);

// Call it before the process starts its daemon or its WatchdogProcess.
Status check_mount_requirements(const MountOptions& options);

// Connects and mounts, calls `report_ready`, and serves the kernel until the file system is unmounted or the
// process gets SIGTERM or SIGINT. It then commits the buffered writes. It needs a RealRuntime.
Task<Status> run_mount(MountOptions options, WatchdogProcess& watchdog, std::function<void()> report_ready);

}  // namespace ridge
