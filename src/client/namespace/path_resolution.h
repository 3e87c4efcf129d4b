#pragma once

// Paths inside the store. They start at the root whether or not they begin with '/', and may contain ".",
// ".." and symbolic links. The target of an absolute symbolic link is taken from the store's root.

#include <iterator>
#include <optional>
#include <string>

#include "client/namespace/namespace_client.h"

namespace ridge {

enum class SymlinkMode : uint8_t { kFollow, kNoFollow };  // For the last component.

// Returns nullopt if the directories of `path` are not cached, or if leases answer their lookups.
std::optional<AssumedLink> assume_link(NamespaceClient& client, std::string_view path);

// Runs `operation`, a function from Credentials and Link to Task<Result<T>>, on the last component of `path`,
// without a lookup of its directories. The operation must begin with a request on that name, which validates
// them. Returns nullopt if nothing was changed, and the caller has to resolve the path with lookups.
template <typename T, typename Operation>
Task<std::optional<Result<T>>> run_on_assumed_link(NamespaceClient& client, Credentials credentials,
                                                   std::string_view path, Operation operation) {
  std::optional<AssumedLink> assumed = assume_link(client, path);
  if (!assumed) co_return std::nullopt;
  credentials.assumed_path.insert(credentials.assumed_path.end(), std::move_iterator(assumed->path.begin()),
                                  std::move_iterator(assumed->path.end()));
  Result<T> result = co_await operation(credentials, std::move(assumed->link));
  if (result.has_error_code(ErrorCode::kStalePath)) co_return std::nullopt;
  if (!result && is_shard_outage(result.error().code))
    client.get_directories().erase_path(credentials.assumed_path);
  co_return result;
}

// Takes one round trip if the directories are cached, and otherwise one for each component. `open` applies to
// the result.
Task<Result<InodeReply>> resolve_path(NamespaceClient& client, Credentials credentials, std::string path,
                                      SymlinkMode symlink_mode = SymlinkMode::kFollow, OpenOptions open = {});

// Returns the directory and the name of the last component, which need not exist. With kFollow, it looks that
// component up and follows symbolic links, as open(2) with O_CREAT does. Trailing slashes are ignored.
// Returns kInvalidArgument if the path is the root or ends in "." or "..", or kIsDirectory with kFollow.
// A `path` without a leading '/' starts at `start_directory_id`.
Task<Result<Link>> resolve_parent(NamespaceClient& client, Credentials credentials, std::string path,
                                  SymlinkMode symlink_mode = SymlinkMode::kNoFollow,
                                  InodeId start_directory_id = kRootInode);

// `mkdir -p`. Returns the directory, also if it existed or another client created it at the same time.
Task<Result<Attributes>> make_directories(NamespaceClient& client, Credentials credentials, std::string path,
                                          uint32_t mode);

// Names the directory in the kPermissionDenied of a lookup in it. An empty path is the root.
Error add_search_context(Error error, std::string_view directory_path);

}  // namespace ridge
