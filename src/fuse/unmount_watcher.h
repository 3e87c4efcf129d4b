#pragma once

#include <sys/types.h>

#include <string>

#include "runtime/task.h"

namespace ridge {

// Returns once the file system `device_id` has no mount point in this namespace. While its mount at
// `mount_point` exists, a change of other mounts costs no read of the mount table on Linux 6.8 and later.
Task<> wait_for_unmount(dev_t device_id, std::string mount_point);

}  // namespace ridge
