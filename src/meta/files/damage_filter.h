#pragma once

#include <absl/container/node_hash_map.h>

#include "meta/files/file_state.h"

namespace ridge {

// Limits one page of a list of damaged files to what its caller may see. A user key sees its own files that
// it can reach, and the other files that it could find by listing directories. The other roles see all.
class DamageFilter {
 public:
  DamageFilter(FileState& state, const Identity& identity)
      : state_(state), caller_(make_caller(identity, {})) {}

  // For a user key, removes the hidden files and sets the `path` of the others.
  template <typename File>
  Task<Status> filter_files(std::vector<File>& files) {
    if (!caller_.is_user_key) co_return {};
    for (File& file : files) {
      RIDGE_CO_ASSIGN(file.path, co_await find_visible_path(file.inode_id));
    }
    std::erase_if(files, [](const File& file) { return file.path.empty(); });
    co_return {};
  }

 private:
  // The access that the caller has to a directory and all above it.
  struct DirectoryAccess {
    const DirectoryAccess* parent = nullptr;  // Null for the root.
    std::string name;
    size_t path_length = 0;
    bool is_searchable = false;
    bool is_readable = false;
  };

  // Returns an empty string if there is none.
  Task<Result<std::string>> find_visible_path(InodeId inode_id);
  Task<Result<const DirectoryAccess*>> get_directory_access(InodeId directory_id);
  // Once `long_path_budget_bytes_` is used up, "..." replaces the beginning of a path over kMaxPathLength.
  std::string make_path(const DirectoryAccess& directory, std::string_view name);

  FileState& state_;
  const Caller caller_;
  size_t long_path_budget_bytes_ = 4 * kMiB;
  absl::node_hash_map<InodeId, DirectoryAccess> directories_;
};

}  // namespace ridge
