#include "client/link_resolver.h"

#include <absl/strings/str_split.h>

#include "client/namespace/path_resolution.h"

namespace ridge {
namespace {

// Returns the length of the part of `path` before its last name.
size_t get_directory_length(std::string_view path) { return path.rfind('/') + 1; }

}  // namespace

bool is_directory_path(std::string_view path) {
  const std::string_view name = path.substr(get_directory_length(path));
  return name.empty() || name == "." || name == "..";
}

Task<Result<Link>> LinkResolver::resolve_link(const Credentials& credentials, const std::string& path) {
  if (is_directory_path(path) || path.size() > kMaxPathLength) {
    co_return co_await resolve_parent(names_, credentials, path);
  }
  const size_t directory_length = get_directory_length(path);
  std::string name = path.substr(directory_length);
  if (directory_length <= 1) co_return Link{kRootInode, std::move(name)};

  const ResolutionKey key{encode(credentials), path.substr(0, directory_length)};
  std::shared_ptr<Resolution>& slot = unstarted_resolutions_[key];
  if (!slot) slot = Resolution::start_task(tasks_, resolve_directory(credentials, key));
  const std::shared_ptr<Resolution> resolution = slot;
  co_await resolution->wait();
  RIDGE_CO_TRY(resolution->get_value());
  co_return Link{*resolution->get_value(), std::move(name)};
}

Task<Result<InodeId>> LinkResolver::resolve_directory(Credentials credentials, ResolutionKey key) {
  co_await yield_now();
  unstarted_resolutions_.erase(key);
  const auto look_up = [this](const Credentials& user, Link link) {
    return names_.lookup_entry(user, link.directory_id, std::move(link.name));
  };
  const std::string_view path = std::string_view(key.second).substr(0, key.second.size() - 1);
  const auto entry = co_await run_on_assumed_link<InodeReply>(names_, credentials, path, look_up);
  if (entry && !entry->has_error_code(ErrorCode::kPermissionDenied)) {
    RIDGE_CO_TRY(*entry);
    if ((*entry)->attributes.type == FileType::kDirectory) co_return (*entry)->attributes.inode_id;
  }
  RIDGE_CO_ASSIGN(const std::optional<InodeId> directory_id,
                  co_await walk_directories(credentials, key.second));
  if (directory_id) co_return *directory_id;
  // resolve_parent() does not look up the last name. Its errors name a directory that denies the search.
  RIDGE_CO_ASSIGN(const Link link, co_await resolve_parent(names_, std::move(credentials), key.second + '_'));
  co_return link.directory_id;
}

// Returns nullopt if a component is anything but the name of a directory that the caller may look up.
Task<Result<std::optional<InodeId>>> LinkResolver::walk_directories(const Credentials& credentials,
                                                                    std::string_view path) {
  const std::vector<std::string> components =
      absl::StrSplit(absl::string_view(path.data(), path.size()), '/', absl::SkipEmpty());
  if (std::ranges::any_of(components, is_directory_path)) co_return std::optional<InodeId>();
  InodeId directory_id = kRootInode;
  for (size_t index = 0; index < components.size();) {
    std::vector<InodeId> parent_ids{directory_id};
    std::vector<Task<Result<InodeReply>>> lookups;
    for (const std::string& name : std::span(components).subspan(index)) {
      lookups.push_back(names_.lookup_entry(credentials, parent_ids.back(), name));
      const std::optional<InodeId> guess = names_.get_directories().find_directory(parent_ids.back(), name);
      if (!guess) break;
      parent_ids.push_back(*guess);
    }
    const std::vector<Result<InodeReply>> replies = co_await when_all(std::move(lookups));
    for (size_t step = 0; step < replies.size() && parent_ids[step] == directory_id; ++step, ++index) {
      if (replies[step].has_error_code(ErrorCode::kPermissionDenied)) co_return std::optional<InodeId>();
      RIDGE_CO_TRY(replies[step]);
      const Attributes& entry = replies[step]->attributes;
      if (entry.type != FileType::kDirectory) co_return std::optional<InodeId>();
      directory_id = entry.inode_id;
    }
  }
  co_return std::optional(directory_id);
}

}  // namespace ridge
