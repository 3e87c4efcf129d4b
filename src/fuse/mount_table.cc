#include "fuse/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <set>
#include <sstream>

namespace ridge {
namespace {

constexpr const char* kTablePath = "/proc/self/mountinfo";

// The format is that of proc_pid_mountinfo(5).
std::vector<MountPoint> read_mount_points(dev_t device_id) {
  const std::string device_name = fmt::format("{}:{}", major(device_id), minor(device_id));
  std::vector<MountPoint> mount_points;
  std::set<uint64_t> parent_ids;
  std::ifstream table(kTablePath);
  for (std::string line; std::getline(table, line);) {
    uint64_t mount_id = 0;
    uint64_t parent_id = 0;
    std::string device;
    std::string root;
    std::string escaped_path;
    std::string options;
    std::istringstream(line) >> mount_id >> parent_id >> device >> root >> escaped_path >> options;
    const std::string_view superblock_options = std::string_view(line).substr(line.rfind(' ') + 1);
    const bool is_writable = options.starts_with("rw") && superblock_options.starts_with("rw");
    parent_ids.insert(parent_id);
    if (std::string path; device == device_name && root == "/" && absl::CUnescape(escaped_path, &path))
      mount_points.push_back({mount_id, absl::StrSplit(path, '/', absl::SkipEmpty()), is_writable});
  }
  std::erase_if(mount_points, [&](const MountPoint& point) { return parent_ids.contains(point.mount_id); });
  return mount_points;
}

}  // namespace

MountPointTable::MountPointTable(dev_t device_id)
    : device_id_(device_id), change_monitor_(::open(kTablePath, O_RDONLY | O_CLOEXEC)) {}

std::shared_ptr<const std::vector<MountPoint>> MountPointTable::list_mount_points() {
  pollfd change{.fd = change_monitor_.get(), .events = POLLPRI};
  if (!change_monitor_.is_valid() || ::poll(&change, 1, 0) != 0 || mount_points_ == nullptr)
    mount_points_ = std::make_shared<std::vector<MountPoint>>(read_mount_points(device_id_));
  return mount_points_;
}

}  // namespace ridge
