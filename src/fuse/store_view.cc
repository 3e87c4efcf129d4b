#include "fuse/store_view.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace ridge {
namespace {

using ChildMap = absl::flat_hash_map<uint64_t, std::vector<const MountEntry*>>;

std::vector<const MountEntry*> list_nested_mounts(ChildMap& children, const MountEntry& root) {
  std::vector<const MountEntry*> mounts = children[root.mount_id];
  for (size_t index = 0; index < mounts.size(); ++index)
    std::ranges::copy(children[mounts[index]->mount_id], std::back_inserter(mounts));
  return mounts;
}

// True if `mount` shows the same directory or file as `root` has at that path.
bool is_bound_to_itself(const MountEntry& mount, const MountEntry& root) {
  const auto remove_root_slash = [](const std::string& path) { return path == "/" ? std::string() : path; };
  return mount.device_id == root.device_id &&
         remove_root_slash(mount.path) == remove_root_slash(root.path) + remove_root_slash(mount.root_path);
}

}  // namespace

Result<StoreView> evaluate_store_view(const std::vector<MountEntry>& entries, dev_t device_id) {
  ChildMap children;
  std::vector<const MountEntry*> roots;
  for (const MountEntry& entry : entries) {
    // Otherwise any user could disable the commands of all others.
    if (entry.is_unprivileged && entry.device_id != device_id) continue;
    if (entry.parent_id != entry.mount_id) children[entry.parent_id].push_back(&entry);
    if (entry.device_id == device_id && entry.root_path == "/") roots.push_back(&entry);
  }
  if (roots.empty()) {
    return make_error(ErrorCode::kNotPermitted,
                      "this command needs a key, because the mount process cannot confirm that the command "
                      "has a mount of the whole store");
  }
  StoreView view;
  if (std::ranges::none_of(roots, &MountEntry::is_writable)) view.read_only_path = roots.front()->path;
  for (const MountEntry* root : roots) {
    for (const MountEntry* mount : list_nested_mounts(children, *root)) {
      if (!is_bound_to_itself(*mount, *root)) {
        return make_error(ErrorCode::kNotPermitted,
                          "this command needs a key, because the mount on {} covers a part of the store",
                          mount->path);
      }
      if (!mount->is_writable) view.read_only_path = mount->path;
    }
  }
  return view;
}

}  // namespace ridge
