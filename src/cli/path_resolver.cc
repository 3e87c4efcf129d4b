#include "cli/path_resolver.h"

#include <absl/cleanup/cleanup.h>

#include "cli/operands.h"

namespace ridge {
namespace {

constexpr size_t kMaxCachedDirectoryCount = 65536;
constexpr Duration kCacheLifetime = 1s;

}  // namespace

Task<Result<InodeId>> PathResolver::resolve_directory(std::string path) {
  if (path == "/") co_return kRootInode;
  if (const auto found = directories_.find(path); found != directories_.end()) {
    const std::shared_ptr<CachedDirectory> cached = found->second;
    if (get_time() < cached->expiry_time) {
      co_await cached->finished.wait();
      if (cached->inode_id) co_return *cached->inode_id;
    }
  }
  if (directories_.size() >= kMaxCachedDirectoryCount) directories_.clear();
  const auto cached = directories_[path] = std::make_shared<CachedDirectory>();
  const absl::Cleanup wake_waiters = [&] { cached->finished.set(); };
  const Result<StoreEntry> entry = co_await resolve_entry(path, SymlinkMode::kFollow);
  cached->inode_id = entry ? Result<InodeId>(entry->attributes.inode_id) : entry.error();
  cached->expiry_time = entry ? get_time() + kCacheLifetime : TimePoint::min();
  co_return *cached->inode_id;
}

Task<Result<Link>> PathResolver::resolve_link(std::string path) {
  if (path.size() > kMaxPathLength) {
    co_return make_error(ErrorCode::kNameTooLong, "the path is longer than {} bytes", kMaxPathLength);
  }
  RIDGE_CO_TRY(check_entry_path(path));
  RIDGE_CO_ASSIGN(const InodeId directory_id, co_await resolve_directory(get_parent_prefix(path)));
  co_return Link{directory_id, get_base_name(path)};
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
