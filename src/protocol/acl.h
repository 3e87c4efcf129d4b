#pragma once

// Modes and POSIX access control lists. The rules are those of Linux.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace ridge {

struct Credentials;

// A bit mask, with the values of access(2).
using AccessMask = uint32_t;
inline constexpr AccessMask kExecuteAccess = 1;
inline constexpr AccessMask kWriteAccess = 2;
inline constexpr AccessMask kReadAccess = 4;

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";
// The named users and groups of one stored ACL.
inline constexpr size_t kMaxNamedAclEntryCount = 32;

enum class AclTag : uint8_t { kOwningGroup = 0, kUser, kGroup };

struct AclEntry {
  AclTag tag = AclTag::kOwningGroup;
  uint32_t id = 0;
  AccessMask access = 0;

  bool operator==(const AclEntry&) const = default;
};

// What an ACL adds to a mode: the named users, the owning group and the named groups, in that order. Unless
// it is empty, the group bits of the mode are the mask. So chmod(2) never changes it.
using AclEntries = std::vector<AclEntry>;

struct Acl {
  uint32_t mode = 0;  // The low 9 bits.
  AclEntries entries;

  bool operator==(const Acl&) const = default;
};

struct Permissions {
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  AclEntries acl_entries;
  std::optional<Acl> default_acl;

  bool operator==(const Permissions&) const = default;
};

// `Subject` is Attributes or Inode.
template <typename Subject>
Permissions get_permissions(const Subject& subject) {
  return {subject.mode, subject.user_id, subject.group_id, subject.acl_entries, subject.default_acl};
}

// Returns the bits of `access` that the user lacks, without regard to root and capabilities. One entry has to
// grant all of them.
AccessMask find_denied_access(const Credentials& user, const Permissions& permissions, AccessMask access);
// False if no user other than the owner has gained read permission.
bool may_add_readers(const Permissions& before, const Permissions& after);
// Returns `mode` without the bits that, without the ACL, would give anyone more access than it does.
uint32_t restrict_mode_to_acl(uint32_t mode, const AclEntries& entries);

inline bool is_acl_name(std::string_view name) { return name == kAccessAclName || name == kDefaultAclName; }
// Returns the ACL with the extended attribute's `name`, or nullopt if there is none.
std::optional<Acl> find_acl(const Permissions& permissions, std::string_view name);

// These convert to and from the value of the extended attribute, which is empty for nullopt.
std::string encode_acl_xattr(const std::optional<Acl>& acl);
// Returns kInvalidArgument unless the ACL is valid by acl(5).
Result<std::optional<Acl>> decode_acl_xattr(std::string_view value);

// Returns all ACLs in the form of `setfacl --set`, or an empty string if there are none.
std::string format_acls(const Permissions& permissions);

}  // namespace ridge
