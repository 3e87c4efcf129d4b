#pragma once

// The attributes of local files. All calls block.

#include <sys/stat.h>

#include "cli/copy/endpoint.h"

namespace ridge {

// The result has no ACLs.
CopyNode make_local_node(const std::string& path, const struct stat& status);
// Sets the ACLs in `attributes`, which has the file's type.
Status read_local_acls(const std::string& path, Attributes& attributes);
// Sets the access ACL in `attributes` from `descriptor`, which is the open file `path`.
Status read_open_file_acl(int descriptor, const std::string& path, Attributes& attributes);
// It does not follow a symbolic link.
Result<std::vector<Xattr>> read_local_xattrs(const std::string& path);
// Applies `target.changes` and `target.xattrs`.
Status set_local_attributes(const std::string& path, const TargetAttributes& target);

}  // namespace ridge
