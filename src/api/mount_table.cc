#include "api/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace ridge {
namespace {

constexpr size_t kDeviceIndex = 2;
constexpr size_t kRootIndex = 3;
constexpr size_t kMountPointIndex = 4;
constexpr size_t kFirstOptionalIndex = 6;

// The kernel writes spaces, tabs, newlines and backslashes as octal escapes.
std::string decode_path(std::string_view field) {
  std::string path;
  absl::CUnescape(absl::string_view(field.data(), field.size()), &path);
  if (path == "/") path.clear();
  return path;
}

// `field` is "MAJOR:MINOR". Returns zero if it is malformed.
uint64_t parse_device_id(const std::string& field) {
  const std::pair<std::string, std::string> numbers = absl::StrSplit(field, ':');
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  if (!absl::SimpleAtoi(numbers.first, &major_number) || !absl::SimpleAtoi(numbers.second, &minor_number))
    return 0;
  return makedev(major_number, minor_number);
}

}  // namespace

Result<MountTable> MountTable::load() {
  std::ifstream file("/proc/self/mountinfo");
  if (!file) return make_system_error(errno, "cannot read /proc/self/mountinfo");
  std::ostringstream text;
  text << file.rdbuf();
  return parse(text.view());
}

MountTable MountTable::parse(std::string_view text) {
  MountTable table;
  for (const auto line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.size() <= kFirstOptionalIndex) continue;
    const auto separator = std::find(fields.begin() + kFirstOptionalIndex, fields.end(), "-");
    if (fields.end() - separator < 3) continue;
    table.mounts_.push_back({.mount_point = decode_path(fields[kMountPointIndex]),
                             .root = decode_path(fields[kRootIndex]),
                             .source = decode_path(separator[2]),
                             .device_id = parse_device_id(fields[kDeviceIndex]),
                             .is_ridge = separator[1] == "fuse.ridge",
                             .is_automount = separator[1] == "autofs"});
  }
  return table;
}

bool MountTable::has_ridge_mount_or_automount() const {
  return std::ranges::any_of(mounts_,
                             [](const Mount& mount) { return mount.is_ridge || mount.is_automount; });
}

std::optional<std::string> MountTable::find_mount_point_below(const std::string& canonical_path) const {
  const std::string prefix = canonical_path + "/";
  const auto mount = std::ranges::find_if(
      mounts_, [&](const Mount& other) { return other.mount_point.starts_with(prefix); });
  return mount != mounts_.end() ? std::optional(mount->mount_point) : std::nullopt;
}

std::vector<std::string> MountTable::list_mount_points(std::string_view store_path) const {
  if (store_path == "/") store_path = "";
  std::vector<std::string> mount_points;
  for (const Mount& mount : mounts_) {
    if (mount.is_ridge && mount.root == store_path) mount_points.push_back(mount.mount_point);
  }
  return mount_points;
}

const MountTable::Mount* MountTable::find_mount(std::string_view canonical_path) const {
  if (canonical_path.empty()) return nullptr;
  const Mount* innermost = nullptr;
  for (const Mount& mount : mounts_) {
    const size_t length = mount.mount_point.size();
    const bool contains_path = canonical_path.starts_with(mount.mount_point) &&
                               (canonical_path.size() == length || canonical_path[length] == '/');
    // Of two mounts on one mount point, the later one is visible.
    if (contains_path && (innermost == nullptr || length >= innermost->mount_point.size()))
      innermost = &mount;
  }
  return innermost;
}

std::optional<std::string> MountTable::find_config_path(uint64_t device_id) const {
  const auto mount = std::ranges::find(mounts_, device_id, &Mount::device_id);
  return mount != mounts_.end() && mount->is_ridge ? std::optional(mount->source) : std::nullopt;
}

bool MountTable::has_mount_point_name(std::string_view name) const {
  const std::string suffix = fmt::format("/{}", name);
  return std::ranges::any_of(mounts_,
                             [&](const Mount& mount) { return mount.mount_point.ends_with(suffix); });
}

std::optional<MountedPath> MountTable::translate_path(std::string_view canonical_path) const {
  const Mount* innermost = find_mount(canonical_path);
  if (innermost == nullptr || !innermost->is_ridge) return std::nullopt;
  std::string store_path = innermost->root;
  store_path += canonical_path.substr(innermost->mount_point.size());
  return MountedPath{innermost->source, store_path.empty() ? "/" : store_path};
}

}  // namespace ridge
