#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "cli/session.h"
#include "client/namespace/path_resolution.h"

namespace ridge {

// An existing name in the store.
struct StoreEntry {
  std::string path;  // Absolute, without "ridge:".
  std::string text;  // The same file as a PATH argument, in the form that the user chose.
  Link link;         // Its name is empty if `path` is the root or ends in "." or "..".
  // Below a directory that is listed without attributes, only `inode_id` and `type` are set.
  Attributes attributes;
};

// Resolves absolute paths. The inode numbers of parent directories are cached for a second, so a list of
// files costs one lookup for each file. Last components are never cached.
class PathResolver {
 public:
  explicit PathResolver(Session& session) : session_(session) {}

  // The last component need not exist.
  Task<Result<Link>> resolve_link(std::string path);
  // A trailing slash follows a symbolic link and requires a directory. `text` of the result is empty.
  Task<Result<StoreEntry>> resolve_entry(std::string path, SymlinkMode symlink_mode);
  void clear_cache() { directories_.clear(); }

 private:
  struct CachedDirectory {
    Event finished;
    std::optional<Result<InodeId>> inode_id;  // Empty if the lookup was cancelled.
    TimePoint expiry_time = TimePoint::max();
  };

  Task<Result<InodeId>> resolve_directory(std::string path);

  Session& session_;
  absl::flat_hash_map<std::string, std::shared_ptr<CachedDirectory>> directories_;
};

}  // namespace ridge
