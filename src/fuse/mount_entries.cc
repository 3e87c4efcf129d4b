#include "fuse/mount_entries.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>

namespace ridge {

std::vector<MountEntry> read_mount_entries(pid_t thread_id) {
  std::vector<MountEntry> entries;
  std::ifstream table(fmt::format("/proc/{}/mountinfo", thread_id));
  for (std::string line; std::getline(table, line);) {
    MountEntry& entry = entries.emplace_back();
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    char separator = 0;
    std::string escaped_root;
    std::string escaped_path;
    std::string options;
    std::istringstream(line) >> entry.mount_id >> entry.parent_id >> major_number >> separator >>
        minor_number >> escaped_root >> escaped_path >> options;
    entry.device_id = makedev(major_number, minor_number);
    absl::CUnescape(escaped_root, &entry.root_path);
    absl::CUnescape(escaped_path, &entry.path);
    const std::string superblock_options = line.substr(line.rfind(' ') + 1);
    entry.is_writable = options.starts_with("rw") && superblock_options.starts_with("rw");
    entry.is_unprivileged = absl::StrContains(line, " - fuse") &&
                            absl::StrContains(superblock_options, ",user_id=") &&
                            !absl::StrContains(superblock_options, ",user_id=0,");
  }
  return entries;
}

}  // namespace ridge
