#include "client/link_resolver.h"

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
  RIDGE_CO_ASSIGN(const InodeReply reply, co_await resolve_path(names_, std::move(credentials), key.second));
  if (reply.attributes.type != FileType::kDirectory) {
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", key.second);
  }
  observe_directory_(reply.attributes);
  co_return reply.attributes.inode_id;
}

}  // namespace ridge
