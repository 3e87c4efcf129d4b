#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "fuse/mount_entries.h"

namespace ridge {

// What the mounts of a process allow it in every directory of the store.
struct StoreView {
  std::optional<std::string> read_only_path;  // A mount point that makes the store or a part of it read-only.
};

// `entries` are the mounts of the process, and `device_id` is that of the store. Returns kNotPermitted unless
// the whole store is mounted, and nothing covers a part of it. A request does not tell through which mount it
// came, so the restrictions below every mount of the whole store count.
Result<StoreView> evaluate_store_view(const std::vector<MountEntry>& entries, dev_t device_id);

}  // namespace ridge
