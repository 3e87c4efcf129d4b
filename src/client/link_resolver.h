#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "client/namespace/namespace_client.h"
#include "client/shared_result.h"

namespace ridge {

// Resolves the directories of paths. Calls for one directory share a resolution only if it starts after all
// of them, so that each result is as current as that of its own lookups would be.
//
// One lookup validates a path that is in the DirectoryCache. Otherwise it sends the lookups of all cached
// components at once, and discards those after a wrong guess.
class LinkResolver {
 public:
  explicit LinkResolver(NamespaceClient& names) : names_(names) {}

  // Has the result of resolve_parent() with SymlinkMode::kNoFollow.
  Task<Result<Link>> resolve_link(const Credentials& credentials, const std::string& path);

 private:
  using Resolution = SharedResult<Result<InodeId>>;
  // The encoded credentials and the directory's path.
  using ResolutionKey = std::pair<std::string, std::string>;

  Task<Result<InodeId>> resolve_directory(Credentials credentials, ResolutionKey key);
  Task<Result<std::optional<InodeId>>> walk_directories(const Credentials& credentials,
                                                        std::string_view path);

  NamespaceClient& names_;
  absl::flat_hash_map<ResolutionKey, std::shared_ptr<Resolution>> unstarted_resolutions_;
  TaskGroup tasks_;
};

// True if `path` is the root, or ends in '/', "." or "..".
bool is_directory_path(std::string_view path);

}  // namespace ridge
