#include "fuse/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "runtime/runtime.h"

namespace ridge {
namespace {

// The descriptor of a view keeps the mounts of its namespace alive, also after its last process has ended.
constexpr Duration kUnusedViewLifetime = 1s;
constexpr size_t kMaxViewCount = 128;

// The format is that of proc_pid_mountinfo(5).
std::vector<MountPoint> read_mount_points(const std::string& table_path, dev_t device_id) {
  const std::string device_name = fmt::format("{}:{}", major(device_id), minor(device_id));
  std::vector<MountPoint> mount_points;
  std::set<uint64_t> parent_ids;
  std::ifstream table(table_path);
  for (std::string line; std::getline(table, line);) {
    uint64_t mount_id = 0;
    uint64_t parent_id = 0;
    std::string device;
    std::string escaped_root;
    std::string escaped_path;
    std::string options;
    std::istringstream(line) >> mount_id >> parent_id >> device >> escaped_root >> escaped_path >> options;
    const std::string_view superblock_options = std::string_view(line).substr(line.rfind(' ') + 1);
    const bool is_writable = options.starts_with("rw") && superblock_options.starts_with("rw");
    parent_ids.insert(parent_id);
    std::string root;
    if (std::string path;
        device == device_name && absl::CUnescape(escaped_root, &root) && absl::CUnescape(escaped_path, &path))
      mount_points.push_back({mount_id, absl::StrSplit(path, '/', absl::SkipEmpty()), root, is_writable});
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
            read_mount_points(table_path, device_id_)};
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
