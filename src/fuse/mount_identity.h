#pragma once

#include <string>

#include "protocol/session_messages.h"

namespace ridge {

// Call it right after the mount. It sends no request to the file system.
Result<MountIdentity> identify_mount(const std::string& mount_point);
// False if the kernel has released `earlier_mount`, which each of its descriptors and mappings prevents.
bool may_mount_be_in_use(const MountIdentity& own_mount, const MountIdentity& earlier_mount);
// For a new lock on `shard_id`. If `mount_point` leads to a later mount, it returns once that one's changes
// carry the lock's fence. It blocks the calling thread.
Status notify_next_mount(const MountIdentity& own_mount, const std::string& mount_point, ShardId shard_id);

}  // namespace ridge
