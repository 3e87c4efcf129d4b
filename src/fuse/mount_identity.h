#pragma once

#include <string>

#include "protocol/session_messages.h"

namespace ridge {

// Call it right after the mount. It sends no request to the file system.
Result<MountIdentity> identify_mount(const std::string& mount_point);
// False if the kernel has released `earlier_mount`, which each of its descriptors and mappings prevents.
bool may_mount_be_in_use(const MountIdentity& own_mount, const MountIdentity& earlier_mount);

}  // namespace ridge
