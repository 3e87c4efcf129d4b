#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ridge {

// The location of a local path in a RidgeFS mount.
struct MountedPath {
  std::string config_path;  // The client configuration of the mount.
  std::string store_path;   // Absolute, without "ridge:".
};

// The mounts of this process's namespace. `ridge mount` uses the type "fuse.ridge", and the path of its
// client configuration as the source.
class MountTable {
 public:
  static Result<MountTable> load();
  // `text` has the format of /proc/PID/mountinfo.
  static MountTable parse(std::string_view text);

  // `canonical_path` is absolute and has no symbolic link, "." or "..". Returns nullopt if it is on another
  // file system.
  std::optional<MountedPath> translate_path(std::string_view canonical_path) const;
  // Returns the client configuration of the RidgeFS mount whose files have the st_dev `device_id`.
  std::optional<std::string> find_config_path(uint64_t device_id) const;
  // True if `name` is the last component of some mount point.
  bool has_mount_point_name(std::string_view name) const;
  bool has_ridge_mount_or_automount() const;
  std::optional<std::string> find_mount_point_below(const std::string& canonical_path) const;
  // Returns the mount points, without a final slash, of the store's directory `store_path`.
  std::vector<std::string> list_mount_points(std::string_view store_path) const;

 private:
  struct Mount {
    std::string mount_point;  // Without a final slash, so empty for "/".
    std::string root;         // The directory of the file system at the mount point, in the same form.
    std::string source;
    uint64_t device_id = 0;
    bool is_ridge = false;
    bool is_automount = false;
  };

  const Mount* find_mount(std::string_view canonical_path) const;

  std::vector<Mount> mounts_;
};

}  // namespace ridge
