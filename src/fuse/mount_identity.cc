#include "fuse/mount_identity.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>

#include "config/small_file.h"
#include "fuse/isolated_thread.h"
#include "fuse/mount_entries.h"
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

std::optional<uint64_t> read_namespace_id(pid_t thread_id) {
  struct stat status{};
  if (::stat(fmt::format("/proc/{}/ns/mnt", thread_id).c_str(), &status) != 0) return std::nullopt;
  return status.st_ino;
}

std::optional<MountScope> find_mount_scope(dev_t device_id, const std::string& mount_point) {
  const std::vector<MountEntry> entries = read_mount_entries(::getpid());
  const auto mount = std::ranges::find_if(entries, [&](const MountEntry& entry) {
    return entry.device_id == device_id && entry.path == mount_point;
  });
  if (mount == entries.end()) return std::nullopt;
  auto parent = mount;
  // A mount that this one covers does not outlast a restart.
  do {
    if (parent->parent_id == parent->mount_id) return std::nullopt;
    parent = std::ranges::find(entries, parent->parent_id, &MountEntry::mount_id);
    if (parent == entries.end()) return std::nullopt;
    // As with a container's volume at `mount_point`, the covered mount decides the propagation.
    if (parent->path == mount_point && (parent->is_shared || parent->is_slave)) return std::nullopt;
  } while (parent->path == mount_point);
  const std::optional<uint64_t> namespace_id = read_namespace_id(::getpid());
  if (!namespace_id) return std::nullopt;
  return MountScope{*namespace_id, parent->device_id, parent->is_shared, parent->is_slave};
}

bool may_propagate(const MountScope& source, const MountScope& destination) {
  return source.parent_device_id == destination.parent_device_id && source.is_parent_shared &&
         (destination.is_parent_shared || destination.is_parent_slave);
}

// False if no mount namespace gets both mounts.
bool may_share_namespace(const std::optional<MountScope>& left, const std::optional<MountScope>& right) {
  return !left || !right || left->namespace_id == right->namespace_id || may_propagate(*left, *right) ||
         may_propagate(*right, *left);
}

}  // namespace

Result<MountIdentity> identify_mount(const std::string& mount_point) {
  RIDGE_ASSIGN(const std::string boot_id, read_text_file("/proc/sys/kernel/random/boot_id"));
  const std::string location = boot_id + mount_point;
  const dev_t device_id = read_device_id(mount_point);
  return MountIdentity{XXH3_64bits(location.data(), location.size()), device_id,
                       find_entry_id(device_id).value_or(0), find_mount_scope(device_id, mount_point)};
}

bool is_thread_in_scope(pid_t thread_id, const MountScope& scope) {
  return read_namespace_id(thread_id) == scope.namespace_id;
}

bool may_mount_be_in_use(const MountIdentity& own_mount, const MountIdentity& earlier_mount) {
  if (earlier_mount.device_id == own_mount.device_id ||
      !may_share_namespace(own_mount.scope, earlier_mount.scope))
    return false;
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
