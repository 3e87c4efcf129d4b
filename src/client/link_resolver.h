#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <string>

#include "client/namespace/namespace_client.h"
#include "client/shared_result.h"

namespace ridge {

// Resolves the directories of paths. Calls for one directory share a resolution only if it starts after all
// of them, so that each result is as current as that of its own lookups would be.
class LinkResolver {
 public:
  // `observe_directory` receives the attributes of each resolved directory.
  LinkResolver(NamespaceClient& names, std::function<void(const Attributes&)> observe_directory)
      : names_(names), observe_directory_(std::move(observe_directory)) {}

  // Has the result of resolve_parent() with SymlinkMode::kNoFollow.
  Task<Result<Link>> resolve_link(const Credentials& credentials, const std::string& path);

 private:
  using Resolution = SharedResult<Result<InodeId>>;
  // The encoded credentials and the directory's path.
  using ResolutionKey = std::pair<std::string, std::string>;

  Task<Result<InodeId>> resolve_directory(Credentials credentials, ResolutionKey key);

  NamespaceClient& names_;
  std::function<void(const Attributes&)> observe_directory_;
  absl::flat_hash_map<ResolutionKey, std::shared_ptr<Resolution>> unstarted_resolutions_;
  TaskGroup tasks_;
};

// True if `path` is the root, or ends in '/', "." or "..".
bool is_directory_path(std::string_view path);

}  // namespace ridge
