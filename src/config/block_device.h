#pragma once

#include <filesystem>

namespace ridge {

// True if the kernel reports a physical rotating disk at or below the block device whose directory in sysfs
// is `device_path`. Virtual disks report rotation whatever stores them, so they do not count.
bool is_device_rotational(const std::filesystem::path& device_path);

// The same for the file system of `directory`, or of its nearest ancestor that exists.
bool is_directory_on_rotating_disk(std::filesystem::path directory);

}  // namespace ridge
