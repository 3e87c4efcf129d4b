#pragma once

#include <string>

#include "fuse/request.h"

namespace ridge {

// Gives `context.refresher` a bind mount of `mount_point` that is in no namespace, so that nobody can move or
// cover it. A descriptor of the mount itself would make umount(2) fail with EBUSY. The refresher's hidden
// directory stays open in it, so that the kernel cannot evict that directory.
//
// The bind mount keeps the file system alive. It is closed once the file system has no open file and no mount
// point in this namespace. The next open of a file makes another, which needs CAP_SYS_ADMIN.
Task<> hold_private_mount(MountContext& context, std::string mount_point);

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
