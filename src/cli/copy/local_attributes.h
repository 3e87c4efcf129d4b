#pragma once

// The attributes of local files. All calls block.

#include "cli/copy/endpoint.h"

namespace ridge {

// Sets the ACLs in `attributes`, which has the file's type.
Status read_local_acls(const std::string& path, Attributes& attributes);
// It does not follow a symbolic link.
Result<std::vector<Xattr>> read_local_xattrs(const std::string& path);
// Applies `target.changes` and `target.xattrs`.
Status set_local_attributes(const std::string& path, const TargetAttributes& target);

}  // namespace ridge
