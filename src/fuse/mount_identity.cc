#include "fuse/mount_identity.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <xxhash.h>

#include "config/small_file.h"
#include "fuse/isolated_thread.h"
#include "fuse/system_call.h"
#include "vfs/queries.h"

namespace ridge {
namespace {

// It has an entry for each FUSE superblock of the host, in all namespaces. /sys/fs/fuse/connections would
// need a mount of its own. Linux reuses a device number at once, but not the inode number of its entry.
constexpr const char* kDeviceDirectory = "/sys/class/bdi";

// Returns zero if there is no entry, and nullopt if that is unknown.
std::optional<uint64_t> find_entry_id(dev_t device_id) {
  const std::string path = fmt::format("{}/{}:{}", kDeviceDirectory, major(device_id), minor(device_id));
  struct stat status{};
  if (::lstat(path.c_str(), &status) == 0) return status.st_ino;
  if (errno == ENOENT && ::access(kDeviceDirectory, X_OK) == 0) return 0;
  return std::nullopt;
}

}  // namespace

Result<MountIdentity> identify_mount(const std::string& mount_point) {
  RIDGE_ASSIGN(const std::string boot_id, read_text_file("/proc/sys/kernel/random/boot_id"));
  const std::string location = boot_id + mount_point;
  const dev_t device_id = read_device_id(mount_point);
  return MountIdentity{XXH3_64bits(location.data(), location.size()), device_id,
                       find_entry_id(device_id).value_or(0)};
}

bool may_mount_be_in_use(const MountIdentity& own_mount, const MountIdentity& earlier_mount) {
  if (earlier_mount.device_id == own_mount.device_id) return false;
  const std::optional<uint64_t> entry_id = find_entry_id(earlier_mount.device_id);
  return !entry_id ||
         (*entry_id != 0 && (earlier_mount.entry_id == 0 || earlier_mount.entry_id == *entry_id));
}

Status notify_next_mount(const MountIdentity& own_mount, const std::string& mount_point, ShardId shard_id) {
  if (read_device_id(mount_point) == own_mount.device_id) return {};
  const std::string name = fmt::format("{}{}", kInheritanceQueryPrefix, to_integer(shard_id));
  return run_on_isolated_thread([&]() -> Status {
    // Any other error means that no running mount of this store is there.
    if (::getxattr(mount_point.c_str(), name.c_str(), nullptr, 0) >= 0 || errno != EIO) return {};
    return make_error(ErrorCode::kUnreachable,
                      "the next mount at {} cannot list the locks on metadata shard {}", mount_point,
                      shard_id);
  });
}

}  // namespace ridge
