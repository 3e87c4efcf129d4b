#include "cli/copy/local_acl.h"

#include <endian.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cstring>

namespace ridge {

Result<uint32_t> restrict_mode_to_acl(const std::string& path, uint32_t mode) {
  std::string acl;
  ssize_t size = ::getxattr(path.c_str(), kAclAttribute, nullptr, 0);
  if (size > 0) {
    acl.resize(XATTR_SIZE_MAX);
    size = ::getxattr(path.c_str(), kAclAttribute, acl.data(), acl.size());
  }
  if (size < 0 && (errno == ENODATA || errno == EOPNOTSUPP)) return mode;
  if (size < 0) return make_system_error(errno, "cannot read the ACL of " + path);
  acl.resize(size);
  const uint32_t mask = (mode & S_IRWXG) >> 3;
  uint32_t group_permissions = mask;
  uint32_t other_permissions = mode & S_IRWXO;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size();
       offset += sizeof(entry)) {
    std::memcpy(&entry, acl.data() + offset, sizeof(entry));
    const uint32_t tag = le16toh(entry.e_tag);
    const uint32_t permissions = le16toh(entry.e_perm) & mask;
    // A named user may be in the group or not. A member of a named group may be in no other.
    if (tag == ACL_USER || tag == ACL_GROUP_OBJ) group_permissions &= permissions;
    if (tag == ACL_USER || tag == ACL_GROUP) other_permissions &= permissions;
  }
  return (mode & ~uint32_t{S_IRWXG | S_IRWXO}) | (group_permissions << 3) | other_permissions;
}

}  // namespace ridge
