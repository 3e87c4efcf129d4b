#include "config/block_device.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <fstream>

namespace ridge {
namespace {

// Parts of the sysfs paths of loop and network devices, and of the disks of KVM, Xen and Hyper-V.
constexpr std::array<std::string_view, 4> kVirtualPathMarkers = {"/devices/virtual/", "/virtio", "/vbd-",
                                                                 "/VMBUS"};
// Of the disks that hypervisors attach to an emulated controller.
constexpr std::array<std::string_view, 4> kVirtualModelMarkers = {"QEMU", "VBOX", "VMware", "Virtual"};

// Returns an empty string if the file is unreadable.
std::string read_attribute(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string line;
  std::getline(file, line);
  return line;
}

bool contains_marker(const std::string& text, const std::array<std::string_view, 4>& markers) {
  return std::ranges::any_of(markers,
                             [&](std::string_view marker) { return text.find(marker) != std::string::npos; });
}

}  // namespace

bool is_device_rotational(const std::filesystem::path& device_path) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(device_path, error);
  if (error) return false;
  if (std::filesystem::exists(path / "partition", error)) path = path.parent_path();
  if (read_attribute(path / "queue/rotational") != "1") return false;
  // The device mapper and software RAID list their members here.
  for (const auto& member : std::filesystem::directory_iterator(path / "slaves", error)) {
    if (is_device_rotational(member.path())) return true;
  }
  return !contains_marker(path.string(), kVirtualPathMarkers) &&
         !contains_marker(read_attribute(path / "device/model"), kVirtualModelMarkers);
}

bool is_directory_on_rotating_disk(std::filesystem::path directory) {
  struct stat status{};
  directory = std::filesystem::absolute(directory);
  for (; ::stat(directory.c_str(), &status) != 0; directory = directory.parent_path()) {
    if (!directory.has_relative_path()) return false;
  }
  return is_device_rotational(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)));
}

}  // namespace ridge
