#pragma once

// The helper threads reach the file system through a bind mount in no namespace (PrivateMountState), or else
// through the mount point.

#include "vfs/request.h"

namespace ridge {

// Keeps the bind mount from being closed until the result is destroyed.
[[nodiscard]] inline auto track_open(MountContext& context) {
  ++context.private_mount.open_count;
  return absl::Cleanup([&context] { --context.private_mount.open_count; });
}
// Fails if neither the bind mount nor the mount point leads to the file system, so that no recall could lower
// the kernel's size of a file.
Status check_mount_path(const Request& request);
// The same for an open or create. It first waits until a closed bind mount has been made again.
Task<Status> wait_for_mount_path(Request& request);

}  // namespace ridge
