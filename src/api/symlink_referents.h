#pragma once

// Keeps `ridge cp`, `ridge mv` and renames of the API from replacing a file with a symbolic link to it.

#include <optional>
#include <string>
#include <vector>

#include "client/namespace/namespace_client.h"

namespace ridge {

// What a symbolic link resolves to. An absolute target has two meanings: the library starts at the store's
// root, and the kernel at the local root, from where it may enter a mount. So has a ".." at the root of a
// mount.
struct SymlinkReferents {
  std::optional<InodeId> inode_id;       // In the store. Not set for a dangling link or a directory.
  std::vector<std::string> local_paths;  // For the kernel to resolve.
};

Error make_same_file_error();

// Resolves the `target` of a symbolic link in the directory `directory_id`, through any further links.
Task<Result<SymlinkReferents>> find_symlink_referents(NamespaceClient& names, Credentials credentials,
                                                      InodeId directory_id, std::string target);

// Fails if one of `referents` is the inode `replaced_id` of the store.
Task<Status> check_not_referent(SymlinkReferents referents, InodeId replaced_id);

// Fails if `source` is a symbolic link that resolves, from its old or its new directory, to the file at
// `destination`. `mounted_source_path` is the path of `source` through a mount, or empty.
Task<Status> check_rename_keeps_referent(NamespaceClient& names, Credentials credentials, Link source,
                                         Link destination, std::string mounted_source_path = {});

}  // namespace ridge
