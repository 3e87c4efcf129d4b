#include "client/namespace/path_resolution.h"

#include <absl/strings/str_split.h>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

bool is_dot_name(std::string_view name) { return name == "." || name == ".."; }

// For a directory that a lookup has just found.
Task<Result<InodeReply>> fetch_directory(NamespaceClient& client, const Credentials& credentials,
                                         InodeId directory_id, OpenOptions open = {}) {
  Result<InodeReply> reply = co_await client.get_inode(credentials, directory_id, open);
  if (reply.has_error_code(ErrorCode::kStaleHandle)) co_return make_missing_directory_error(directory_id);
  co_return reply;
}

// Walks a path, one component at a time.
class PathWalker {
 public:
  PathWalker(NamespaceClient& client, const Credentials& credentials, InodeId start_directory_id = kRootInode)
      : client_(client),
        credentials_(credentials),
        directory_id_(start_directory_id),
        directory_path_(start_directory_id == kRootInode ? "" : ".") {}

  // Puts the components of `path` before the remaining ones.
  Status push_path(const std::string& path) {
    if (path.size() > kMaxPathLength) {
      return make_error(ErrorCode::kNameTooLong, "a path of {} bytes is longer than the limit of {}",
                        path.size(), kMaxPathLength);
    }
    if (path.starts_with('/')) {
      directory_id_ = kRootInode;
      directory_path_.clear();
    }
    if (path.ends_with('/') && remaining_names_.empty()) requires_directory_ = true;
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
    remaining_names_.insert(remaining_names_.end(), names.rbegin(), names.rend());
    return {};
  }

  Status follow_symlink(const InodeReply& symlink) {
    if (++followed_symlink_count_ > kMaxFollowedSymlinkCount) {
      return make_error(ErrorCode::kSymlinkLoop, "more than {} levels of symbolic links",
                        kMaxFollowedSymlinkCount);
    }
    return push_path(symlink.symlink_target);
  }

  // Enters all components but the last, and returns that one. It is empty if the path ends at a directory
  // that has been entered: the root, "." or "..".
  Task<Result<Link>> walk_to_last_name() {
    while (!remaining_names_.empty()) {
      std::string name = std::move(remaining_names_.back());
      remaining_names_.pop_back();
      if (remaining_names_.empty() && !is_dot_name(name)) co_return Link{directory_id_, std::move(name)};
      if (const Status status = co_await resolve_component(name); !status)
        co_return add_search_context(status.error(), directory_path_);
    }
    co_return Link{directory_id_, {}};
  }

  // True if the last component was followed by a slash.
  bool requires_directory() const { return requires_directory_; }

 private:
  Task<Status> resolve_component(const std::string& name) {
    if (name == ".") co_return {};
    if (name == "..") {
      RIDGE_CO_ASSIGN(
          const InodeReply directory,
          co_await fetch_directory(client_, credentials_, directory_id_, {.access = kExecuteAccess}));
      directory_id_ = directory.attributes.parent_id;
      directory_path_ += "/..";
      co_return {};
    }
    RIDGE_CO_ASSIGN(InodeReply entry, co_await client_.lookup_entry(credentials_, directory_id_, name));
    if (entry.is_remote && entry.attributes.type == FileType::kSymlink) {
      RIDGE_CO_ASSIGN(entry, co_await client_.lookup(credentials_, directory_id_, name));
    }
    if (entry.attributes.type == FileType::kSymlink) co_return follow_symlink(entry);
    if (entry.attributes.type != FileType::kDirectory) {
      co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", quote_name(name));
    }
    directory_id_ = entry.attributes.inode_id;
    directory_path_.append("/").append(name);
    co_return {};
  }

  NamespaceClient& client_;
  const Credentials& credentials_;
  InodeId directory_id_;
  std::string directory_path_;
  std::vector<std::string> remaining_names_;  // The next one is last.
  size_t followed_symlink_count_ = 0;
  bool requires_directory_ = false;
};

}  // namespace

Error add_search_context(Error error, std::string_view directory_path) {
  if (error.code != ErrorCode::kPermissionDenied) return error;
  return add_context(std::move(error),
                     fmt::format("cannot search {}", directory_path.empty() ? "/" : directory_path));
}

std::optional<AssumedLink> assume_link(NamespaceClient& client, std::string_view path) {
  if (client.get_leases().is_enabled()) return std::nullopt;
  std::optional<AssumedLink> assumed = client.get_directories().assume_link(path);
  if (assumed && RIDGE_IS_BUG_PLANTED("assumed-path-not-sent")) assumed->path.clear();
  return assumed;
}

Task<Result<InodeReply>> resolve_path(NamespaceClient& client, Credentials credentials, std::string path,
                                      SymlinkMode symlink_mode, OpenOptions open) {
  const auto look_up = [&](const Credentials& user, Link link) {
    return client.lookup(user, link.directory_id, std::move(link.name), open);
  };
  if (auto reply = co_await run_on_assumed_link<InodeReply>(client, credentials, path, look_up)) {
    if (!*reply || (*reply)->attributes.type != FileType::kSymlink || symlink_mode == SymlinkMode::kNoFollow)
      co_return std::move(*reply);
  }
  PathWalker walker(client, credentials);
  RIDGE_CO_TRY(walker.push_path(path));
  while (true) {
    RIDGE_CO_ASSIGN(const Link link, co_await walker.walk_to_last_name());
    if (link.name.empty()) co_return co_await fetch_directory(client, credentials, link.directory_id, open);
    RIDGE_CO_ASSIGN(InodeReply reply,
                    co_await client.lookup(credentials, link.directory_id, link.name, open));
    const FileType type = reply.attributes.type;
    if (type == FileType::kSymlink && (symlink_mode == SymlinkMode::kFollow || walker.requires_directory())) {
      RIDGE_CO_TRY(walker.follow_symlink(reply));
      continue;
    }
    if (type == FileType::kDirectory || !walker.requires_directory()) co_return reply;
    if (type == FileType::kRegular && open.should_keep_open) client.release_file(reply.attributes.inode_id);
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", quote_name(link.name));
  }
}

Task<Result<Link>> resolve_parent(NamespaceClient& client, Credentials credentials, std::string path,
                                  SymlinkMode symlink_mode, InodeId start_directory_id) {
  PathWalker walker(client, credentials, start_directory_id);
  RIDGE_CO_TRY(walker.push_path(path));
  while (true) {
    RIDGE_CO_ASSIGN(Link link, co_await walker.walk_to_last_name());
    if (link.name.empty() && symlink_mode == SymlinkMode::kFollow)
      co_return make_error(ErrorCode::kIsDirectory, "the path {} names a directory", quote_name(path));
    if (link.name.empty()) {
      co_return make_error(ErrorCode::kInvalidArgument, "the path {} is the root or ends in '.' or '..'",
                           quote_name(path));
    }
    if (symlink_mode == SymlinkMode::kNoFollow) co_return link;
    const Result<InodeReply> reply = co_await client.lookup(credentials, link.directory_id, link.name);
    if (reply.has_error_code(ErrorCode::kNotFound)) co_return link;
    RIDGE_CO_TRY(reply);
    if (reply->attributes.type != FileType::kSymlink) co_return link;
    RIDGE_CO_TRY(walker.follow_symlink(*reply));
  }
}

Task<Result<Attributes>> make_directories(NamespaceClient& client, Credentials credentials, std::string path,
                                          uint32_t mode) {
  RIDGE_CO_TRY(PathWalker(client, credentials).push_path(path));
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  InodeId directory_id = kRootInode;
  std::string prefix;
  for (const std::string& name : names) {
    prefix.append("/").append(name);
    Result<InodeReply> reply;
    if (!is_dot_name(name)) {
      auto lookup = &name == &names.back() ? client.lookup(credentials, directory_id, name)
                                           : client.lookup_entry(credentials, directory_id, name);
      reply = co_await lookup;
    }
    if (reply.has_error_code(ErrorCode::kNotFound)) {
      // As mkdir(1) does, so that the owner can create the next component.
      const uint32_t intermediate_bits = &name == &names.back() ? 0 : 0300;
      Credentials creator = credentials;
      creator.umask &= ~intermediate_bits;
      reply = co_await client.make_directory(creator, directory_id, name, mode | intermediate_bits);
    }
    if (reply ? reply->attributes.type != FileType::kDirectory
              : reply.has_error_code(ErrorCode::kAlreadyExists)) {
      reply = co_await resolve_path(client, credentials, prefix + "/");
    }
    RIDGE_CO_TRY(reply);
    if (&name == &names.back()) co_return reply->attributes;
    directory_id = reply->attributes.inode_id;
  }
  RIDGE_CO_ASSIGN(const InodeReply directory, co_await client.get_inode(credentials, kRootInode));
  co_return directory.attributes;
}

}  // namespace ridge
