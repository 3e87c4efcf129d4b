#include "cli/path_resolver.h"

#include "cli/operands.h"

namespace ridge {

Task<Result<Link>> PathResolver::resolve_link(std::string path) {
  if (path.size() > kMaxPathLength) {
    co_return make_error(ErrorCode::kNameTooLong, "the path is longer than {} bytes", kMaxPathLength);
  }
  RIDGE_CO_TRY(check_entry_path(path));
  co_return co_await session_.get_client().resolve_link(session_.get_credentials(),
                                                        get_parent_prefix(path) + get_base_name(path));
}

Task<Result<StoreEntry>> PathResolver::resolve_entry(std::string path, SymlinkMode symlink_mode) {
  NamespaceClient& names = session_.get_namespace();
  const Credentials& credentials = session_.get_credentials();
  const bool must_be_directory = path.ends_with('/');
  if (must_be_directory && path != "/") path.pop_back();
  StoreEntry entry{.path = path};
  bool needs_full_resolution = !is_entry_name(get_base_name(path));
  if (!needs_full_resolution) {
    RIDGE_CO_ASSIGN(entry.link, co_await resolve_link(path));
    const Result<InodeReply> result =
        co_await names.lookup(credentials, entry.link.directory_id, entry.link.name);
    if (!result) co_return add_search_context(result.error(), path.substr(0, path.rfind('/')));
    const InodeReply& reply = *result;
    entry.attributes = reply.attributes;
    needs_full_resolution = reply.attributes.type == FileType::kSymlink &&
                            (must_be_directory || symlink_mode == SymlinkMode::kFollow);
  }
  if (needs_full_resolution) {
    RIDGE_CO_ASSIGN(const InodeReply reply, co_await resolve_path(names, credentials, path));
    entry.attributes = reply.attributes;
  }
  if (must_be_directory && entry.attributes.type != FileType::kDirectory) {
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path);
  }
  co_return entry;
}

}  // namespace ridge
