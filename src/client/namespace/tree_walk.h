#pragma once

// Parallel operations on directory trees. They do not follow symbolic links. Their memory grows with the
// depth of the tree, not with its size.

#include <functional>
#include <string>

#include "client/namespace/namespace_client.h"

namespace ridge {

// Whether a call on an entry that a listing returned has failed because that entry no longer exists.
inline bool is_removal_error(const Error& error) {
  return error.code == ErrorCode::kStaleHandle || error.code == ErrorCode::kNotFound;
}

struct TreeEntry {
  std::string path;  // The walk's `root_path`, then the names below it.
  InodeId directory_id{};
  DirectoryEntry entry;
};

struct TreeVisitor {
  // Called for every entry below the root, a directory before its contents. Many calls run concurrently.
  std::function<Task<>(const TreeEntry&)> visit_entry;
  // Called for a directory that cannot be listed. The walk continues.
  std::function<void(const std::string& path, const Error&)> report_error;
  bool should_include_attributes = false;
  // Checks for each page of a subdirectory that it still has its name. If not, it may have left the tree:
  // `report_error` gets kConflict, and the rest of it is skipped.
  bool should_skip_moved_directories = false;
  size_t max_concurrent_visit_count = 1024;
};

Task<> walk_tree(NamespaceClient& client, Credentials credentials, InodeId root_id, std::string root_path,
                 TreeVisitor visitor);

}  // namespace ridge
