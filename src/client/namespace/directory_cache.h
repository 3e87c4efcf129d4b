#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/namespace_messages.h"

namespace ridge {

// The last component of a path, and the Credentials::assumed_path that leads to it.
struct AssumedLink {
  Link link;
  std::vector<PathStep> path;
};

// The directories that names have referred to. Any of them may be outdated, so a request that depends on one
// has to carry it in Credentials::assumed_path. Its size is bounded.
class DirectoryCache {
 public:
  std::optional<InodeId> find_directory(InodeId parent_id, std::string_view name) const;
  // Returns nullopt unless `path` ends in a name, and each earlier component is a cached directory.
  std::optional<AssumedLink> assume_link(std::string_view path) const;

  // Records what a shard has replied about the name.
  void record_entry(InodeId parent_id, std::string_view name, const Result<InodeReply>& reply);
  void erase_entry(InodeId parent_id, std::string_view name);
  // Call it when a shard does not answer. The path may no longer lead to that shard.
  void erase_path(const std::vector<PathStep>& path);

 private:
  // By parent and hash of the name. The shard detects a collision as it does an outdated entry.
  absl::flat_hash_map<std::pair<InodeId, uint64_t>, InodeId> directory_ids_;
};

}  // namespace ridge
