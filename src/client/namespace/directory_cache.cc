#include "client/namespace/directory_cache.h"

#include <absl/strings/str_split.h>

#include "protocol/partitioning.h"

namespace ridge {
namespace {

constexpr size_t kMaxDirectoryCount = 16384;

std::pair<InodeId, uint64_t> make_cache_key(InodeId parent_id, std::string_view name) {
  return {parent_id, hash_name(parent_id, name)};
}

}  // namespace

std::optional<InodeId> DirectoryCache::find_directory(InodeId parent_id, std::string_view name) const {
  const auto entry = directory_ids_.find(make_cache_key(parent_id, name));
  return entry == directory_ids_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<AssumedLink> DirectoryCache::assume_link(std::string_view path) const {
  if (path.ends_with('/') || path.size() > kMaxPathLength) return std::nullopt;
  std::vector<std::string> names =
      absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty());
  if (names.size() < 2 || names.size() > kMaxPathStepCount || !validate_name(names.back()))
    return std::nullopt;
  AssumedLink assumed{{kRootInode, std::move(names.back())}, {{kRootInode}}};
  names.pop_back();
  assumed.path.reserve(names.size() + 1);
  for (std::string& name : names) {
    const std::optional<InodeId> directory_id = find_directory(assumed.link.directory_id, name);
    if (!directory_id) return std::nullopt;
    assumed.link.directory_id = *directory_id;
    assumed.path.push_back({*directory_id, std::move(name)});
  }
  return assumed;
}

void DirectoryCache::record_entry(InodeId parent_id, std::string_view name, const Result<InodeReply>& reply) {
  if (!reply || reply->attributes.type != FileType::kDirectory) return erase_entry(parent_id, name);
  if (directory_ids_.size() >= kMaxDirectoryCount) directory_ids_.clear();
  directory_ids_[make_cache_key(parent_id, name)] = reply->attributes.inode_id;
}

void DirectoryCache::erase_path(const std::vector<PathStep>& path) {
  for (size_t index = 1; index < path.size(); ++index)
    erase_entry(path[index - 1].directory_id, path[index].name);
}

void DirectoryCache::erase_entry(InodeId parent_id, std::string_view name) {
  directory_ids_.erase(make_cache_key(parent_id, name));
}

}  // namespace ridge
