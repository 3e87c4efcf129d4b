#include "fuse/mount_table.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "fuse/mount_entries.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

// The descriptor of a view keeps the mounts of its namespace alive, also after its last process has ended.
constexpr Duration kUnusedViewLifetime = 1s;
constexpr size_t kMaxViewCount = 128;

std::vector<MountPoint> read_mount_points(pid_t thread_id, dev_t device_id) {
  std::vector<MountPoint> mount_points;
  std::set<uint64_t> parent_ids;
  for (const MountEntry& entry : read_mount_entries(thread_id)) {
    parent_ids.insert(entry.parent_id);
    if (entry.device_id != device_id) continue;
    mount_points.push_back({entry.mount_id, absl::StrSplit(entry.path, '/', absl::SkipEmpty()),
                            entry.root_path, entry.is_writable});
  }
  std::erase_if(mount_points, [&](const MountPoint& point) { return parent_ids.contains(point.mount_id); });
  return mount_points;
}

}  // namespace

std::optional<DirectoryIdentity> identify_directory(const std::string& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID | STATX_INO, &status) != 0 ||
      (status.stx_mask & STATX_MNT_ID) == 0)
    return std::nullopt;
  return DirectoryIdentity{status.stx_mnt_id, status.stx_ino};
}

const std::vector<MountPoint>* MountPointTable::list_mount_points(pid_t thread_id) {
  const std::string root_path = fmt::format("/proc/{}/root", thread_id);
  const std::optional<DirectoryIdentity> root = identify_directory(root_path);
  if (!root) return nullptr;
  if (const auto view = views_.find(*root); view != views_.end()) {
    pollfd change{.fd = view->second.change_monitor.get(), .events = POLLPRI};
    view->second.is_used = true;
    if (::poll(&change, 1, 0) == 0) return &view->second.mount_points;
    views_.erase(view);
  }
  if (views_.size() == kMaxViewCount) return nullptr;
  const std::string table_path = fmt::format("/proc/{}/mountinfo", thread_id);
  View view{UniqueDescriptor(::open(table_path.c_str(), O_RDONLY | O_CLOEXEC)),
            read_mount_points(thread_id, device_id_)};
  // Another thread can change the root that both share.
  if (!view.change_monitor.is_valid() || identify_directory(root_path) != root) return nullptr;
  if (expiry_task_.size() == 0) expiry_task_.spawn(erase_unused_views());
  return &views_.emplace(*root, std::move(view)).first->second.mount_points;
}

// The view of this process's own root stays, because the process keeps that namespace alive anyway.
Task<> MountPointTable::erase_unused_views() {
  const std::optional<DirectoryIdentity> own_root = identify_directory("/");
  do {
    co_await sleep_for(kUnusedViewLifetime);
    for (auto view = views_.begin(); view != views_.end();) {
      const bool is_kept = std::exchange(view->second.is_used, false) || view->first == own_root;
      view = is_kept ? std::next(view) : views_.erase(view);
    }
  } while (std::ranges::any_of(views_, [&](const auto& view) { return view.first != own_root; }));
}

}  // namespace ridge
