#pragma once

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

// Resolves absolute paths. Each result is current at a time during its call.
class PathResolver {
 public:
  explicit PathResolver(Session& session) : session_(session) {}

  // The last component need not exist.
  Task<Result<Link>> resolve_link(std::string path);
  // A trailing slash follows a symbolic link and requires a directory. `text` of the result is empty.
  Task<Result<StoreEntry>> resolve_entry(std::string path, SymlinkMode symlink_mode);

 private:
  Session& session_;
};

}  // namespace ridge
