#include "root/disk_presence.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge {

bool is_mounted_above(std::string_view mount_point, std::string_view disk_mount_point) {
  return !mount_point.empty() && disk_mount_point.size() > mount_point.size() &&
         disk_mount_point.starts_with(mount_point) &&
         (mount_point == "/" || disk_mount_point[mount_point.size()] == '/');
}

bool has_disk(std::span<const TargetRegistration> disks, uint64_t disk_id) {
  return std::ranges::count(disks, disk_id, &TargetRegistration::disk_id) > 0;
}

bool is_disk_gone(const TargetRecord& target, std::span<const TargetRegistration> server_disks) {
  if (has_disk(server_disks, target.disk_id)) return false;
  return RIDGE_IS_BUG_PLANTED("late-disk-declared-lost") ||
         std::ranges::all_of(server_disks, [&](const TargetRegistration& disk) {
           // A disk that has moved can be open in its former directory for a few more seconds.
           return disk.disk_id != 0 && !is_mounted_above(disk.mount_point, target.mount_point) &&
                  std::ranges::count(server_disks, disk.disk_id, &TargetRegistration::disk_id) == 1;
         });
}

}  // namespace ridge
