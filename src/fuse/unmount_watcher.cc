#include "fuse/unmount_watcher.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "api/mount_table.h"
#include "runtime/real/poller.h"

namespace ridge {
namespace {

constexpr Duration kMinCheckInterval = 50ms;
// A read of the table delays each mount and unmount of the host, so the pause is this many times as long.
constexpr int kPauseFactor = 20;
constexpr Duration kMaxCheckInterval = 10s;
// Older headers lack STATX_MNT_ID_UNIQUE and SYS_statmount.
constexpr unsigned kUniqueMountIdFlag = 0x4000;
constexpr long kStatmountNumber = 457;

// Returns an id that the kernel never reuses.
std::optional<uint64_t> find_mount_id(dev_t device_id, const std::string& mount_point) {
  struct statx status{};
  if (::statx(AT_FDCWD, mount_point.c_str(), AT_STATX_DONT_SYNC, kUniqueMountIdFlag, &status) != 0 ||
      (status.stx_mask & kUniqueMountIdFlag) == 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device_id)
    return std::nullopt;
  return status.stx_mnt_id;
}

// Unlike a stat of its path, it cannot make a concurrent umount(2) fail with EBUSY.
bool is_mount_known_to_exist(uint64_t mount_id) {
  const struct {
    uint32_t size = 24;
    uint32_t reserved = 0;
    uint64_t mount_id = 0;
    uint64_t field_mask = 0;
  } request{.mount_id = mount_id};
  std::array<uint64_t, 64> reply{};
  return ::syscall(kStatmountNumber, &request, reply.data(), sizeof(reply), 0) == 0;
}

Result<bool> has_mount_point(dev_t device_id, std::optional<uint64_t> mount_id) {
  if (mount_id && is_mount_known_to_exist(*mount_id)) return true;
  RIDGE_ASSIGN(const MountTable table, MountTable::load());
  return table.find_config_path(device_id).has_value();
}

}  // namespace

Task<> wait_for_unmount(dev_t device_id, std::string mount_point) {
  const std::optional<uint64_t> mount_id = find_mount_id(device_id, mount_point);
  // The table is always readable, so only an edge-triggered set reports just its changes.
  const UniqueDescriptor table_file(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  const UniqueDescriptor changes(::epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLIN | EPOLLET};
  const bool is_registered = ::epoll_ctl(changes.get(), EPOLL_CTL_ADD, table_file.get(), &event) == 0;
  Result<DescriptorWatcher> watcher = DescriptorWatcher::create(changes.get());
  while (true) {
    const TimePoint start_time = get_time();
    const Result<bool> is_mounted = has_mount_point(device_id, mount_id);
    if (is_mounted && !*is_mounted) co_return;
    co_await sleep_for(
        std::clamp(kPauseFactor * (get_time() - start_time), kMinCheckInterval, kMaxCheckInterval));
    while (is_mounted && is_registered && watcher && ::epoll_wait(changes.get(), &event, 1, 0) == 0)
      co_await watcher->wait_readable();
  }
}

}  // namespace ridge
