#pragma once

#include <string>

#include "base/result.h"

namespace ridge {

inline constexpr const char* kAclAttribute = "system.posix_acl_access";

// Returns `mode` without the bits that would give anyone more access than the ACL of the local file `path`
// does. With an ACL, the group bits of a mode are its mask. It blocks.
Result<uint32_t> restrict_mode_to_acl(const std::string& path, uint32_t mode);

}  // namespace ridge
