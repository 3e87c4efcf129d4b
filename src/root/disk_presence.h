#pragma once

// Distinguishes a disk that is gone from one that is late, unmounted or in another directory.

#include <span>
#include <string_view>

#include "root/records.h"

namespace ridge {

// True if `mount_point` is a proper ancestor of `disk_mount_point`. A directory on it may then be what
// remains at the disk's path while the disk is not mounted. False if either is empty.
bool is_mounted_above(std::string_view mount_point, std::string_view disk_mount_point);

bool has_disk(std::span<const TargetRegistration> disks, uint64_t disk_id);

// True if no directory of the target's server can come to hold its disk without an operator's action.
// `server_disks` is RegisterTargetsRequest::server_disks.
bool is_disk_gone(const TargetRecord& target, std::span<const TargetRegistration> server_disks);

}  // namespace ridge
