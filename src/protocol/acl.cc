#include "protocol/acl.h"

#include <fmt/ranges.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <map>
#include <span>

#include "protocol/session_messages.h"

namespace ridge {
namespace {

using XattrHeader = boost::endian::little_uint32_t;

struct XattrEntry {
  boost::endian::little_uint16_t tag;
  boost::endian::little_uint16_t access;
  boost::endian::little_uint32_t id;
};

constexpr auto kUndefinedId = static_cast<uint32_t>(ACL_UNDEFINED_ID);

AccessMask get_group_bits(uint32_t mode) { return (mode & S_IRWXG) >> 3; }

std::vector<XattrEntry> list_xattr_entries(const Acl& acl) {
  std::vector<XattrEntry> entries;
  const auto add_entry = [&](uint16_t tag, AccessMask access, uint32_t id = kUndefinedId) {
    entries.push_back({tag, static_cast<uint16_t>(access & S_IRWXO), id});
  };
  add_entry(ACL_USER_OBJ, acl.mode >> 6);
  for (const AclEntry& entry : acl.entries) {
    if (entry.tag == AclTag::kOwningGroup) {
      add_entry(ACL_GROUP_OBJ, entry.access);
    } else {
      add_entry(entry.tag == AclTag::kUser ? ACL_USER : ACL_GROUP, entry.access, entry.id);
    }
  }
  add_entry(acl.entries.empty() ? ACL_GROUP_OBJ : ACL_MASK, acl.mode >> 3);
  add_entry(ACL_OTHER, acl.mode);
  return entries;
}

// The tags are single bits, and rise in the required order.
Status validate_entries(std::span<const XattrEntry> entries) {
  constexpr uint32_t kRequiredTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
  constexpr uint32_t kNamedTags = ACL_USER | ACL_GROUP;
  uint32_t seen_tags = 0;
  for (const XattrEntry& entry : entries) {
    const uint32_t tag = entry.tag;
    const bool is_named = (tag & kNamedTags) != 0;
    if (!std::has_single_bit(tag) || tag > ACL_OTHER || seen_tags >= (is_named ? 2 * tag : tag) ||
        entry.access > S_IRWXO) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the ACL entry with tag {:#x}, permissions {:o} and id {} is invalid or out of order",
                        tag, uint32_t{entry.access}, uint32_t{entry.id});
    }
    seen_tags |= tag;
  }
  if ((seen_tags & kRequiredTags) == kRequiredTags &&
      ((seen_tags & kNamedTags) == 0 || (seen_tags & ACL_MASK) != 0))
    return {};
  return Error{
      ErrorCode::kInvalidArgument,
      "an ACL needs entries for the owner, the owning group and others, and a mask with named entries"};
}

std::string format_entry(const XattrEntry& entry) {
  const char* tag_name = entry.tag <= ACL_USER    ? "user"
                         : entry.tag <= ACL_GROUP ? "group"
                         : entry.tag == ACL_MASK  ? "mask"
                                                  : "other";
  std::string access = "rwx";
  for (int index = 0; index < 3; ++index) {
    if ((entry.access & (kReadAccess >> index)) == 0) access[index] = '-';
  }
  return fmt::format("{}:{}:{}", tag_name, entry.id == kUndefinedId ? "" : std::to_string(entry.id), access);
}

// Whether each class of users other than the owner may read, as find_denied_access() decides it.
struct ReadGrants {
  std::map<uint32_t, bool> by_user_id;
  std::map<uint32_t, bool> by_group_id;
  bool may_others_read = false;
};

ReadGrants get_read_grants(const Permissions& permissions) {
  ReadGrants grants{.may_others_read = (permissions.mode & S_IROTH) != 0};
  const AccessMask mask = get_group_bits(permissions.mode);
  if (permissions.acl_entries.empty() || mask == 0) {
    grants.by_group_id[permissions.group_id] = (mask & kReadAccess) != 0;
    return grants;
  }
  for (const AclEntry& entry : permissions.acl_entries) {
    const bool may_read = (entry.access & mask & kReadAccess) != 0;
    if (entry.tag == AclTag::kUser)
      grants.by_user_id.try_emplace(entry.id, may_read);
    else
      grants.by_group_id[entry.tag == AclTag::kGroup ? entry.id : permissions.group_id] |= may_read;
  }
  return grants;
}

// True if an id has a grant in `after` and none in `before`, where an absent id counts as `default_grant`.
bool has_new_grant(const std::map<uint32_t, bool>& before, const std::map<uint32_t, bool>& after,
                   bool default_grant) {
  return std::ranges::any_of(after, [&](const auto& entry) {
    const auto old_entry = before.find(entry.first);
    return entry.second && !(old_entry == before.end() ? default_grant : old_entry->second);
  });
}

bool has_removed_denial(const std::map<uint32_t, bool>& before, const std::map<uint32_t, bool>& after) {
  return std::ranges::any_of(
      before, [&](const auto& entry) { return !entry.second && !after.contains(entry.first); });
}

}  // namespace

AccessMask find_denied_access(const Credentials& user, const Permissions& permissions, AccessMask access) {
  const uint32_t mode = permissions.mode;
  access &= S_IRWXO;
  if (user.user_id == permissions.user_id) return access & ~(mode >> 6);
  const AccessMask mask = get_group_bits(mode);
  // Linux ignores an ACL whose mask is empty.
  if (permissions.acl_entries.empty() || mask == 0)
    return access & ~(user.is_group_member(permissions.group_id) ? mask : mode);
  std::optional<AccessMask> denied_access;
  for (const AclEntry& entry : permissions.acl_entries) {
    const bool is_user_entry = entry.tag == AclTag::kUser;
    if (is_user_entry ? entry.id != user.user_id
                      : !user.is_group_member(entry.tag == AclTag::kGroup ? entry.id : permissions.group_id))
      continue;
    denied_access = access & ~(entry.access & mask);
    if (is_user_entry || denied_access == 0) break;
  }
  return denied_access.value_or(access & ~mode);
}

bool may_add_readers(const Permissions& before, const Permissions& after) {
  const ReadGrants old_grants = get_read_grants(before);
  const ReadGrants new_grants = get_read_grants(after);
  // A user without an entry may be a member of any groups.
  const auto is_granted = [](const auto& entry) { return entry.second; };
  const bool could_all_unnamed_read =
      old_grants.may_others_read && std::ranges::all_of(old_grants.by_group_id, is_granted);
  const bool may_any_unnamed_read =
      new_grants.may_others_read || std::ranges::any_of(new_grants.by_group_id, is_granted);
  return has_new_grant(old_grants.by_user_id, new_grants.by_user_id, could_all_unnamed_read) ||
         has_new_grant(old_grants.by_group_id, new_grants.by_group_id, could_all_unnamed_read) ||
         (may_any_unnamed_read && has_removed_denial(old_grants.by_user_id, new_grants.by_user_id)) ||
         (new_grants.may_others_read && (!old_grants.may_others_read ||
                                         has_removed_denial(old_grants.by_group_id, new_grants.by_group_id)));
}

uint32_t restrict_mode_to_acl(uint32_t mode, const AclEntries& entries) {
  AccessMask group_access = get_group_bits(mode);
  AccessMask other_access = mode & S_IRWXO;
  for (const AclEntry& entry : entries) {
    const AccessMask access = entry.access & get_group_bits(mode);
    // A named user may be in the group or not. A member of a named group may be in no other.
    if (entry.tag != AclTag::kGroup) group_access &= access;
    if (entry.tag != AclTag::kOwningGroup) other_access &= access;
  }
  return (mode & ~uint32_t{S_IRWXG | S_IRWXO}) | (group_access << 3) | other_access;
}

std::optional<Acl> find_acl(const Permissions& permissions, std::string_view name) {
  if (name == kDefaultAclName) return permissions.default_acl;
  if (permissions.acl_entries.empty()) return std::nullopt;
  return Acl{permissions.mode & ACCESSPERMS, permissions.acl_entries};
}

std::string encode_acl_xattr(const std::optional<Acl>& acl) {
  if (!acl) return {};
  const XattrHeader header = POSIX_ACL_XATTR_VERSION;
  const std::vector<XattrEntry> entries = list_xattr_entries(*acl);
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(XattrEntry));
}

Result<std::optional<Acl>> decode_acl_xattr(std::string_view value) {
  if (value.empty()) return std::nullopt;
  XattrHeader header = 0;
  if (value.size() % sizeof(XattrEntry) == sizeof(header)) std::memcpy(&header, value.data(), sizeof(header));
  if (header != POSIX_ACL_XATTR_VERSION) {
    return make_error(ErrorCode::kInvalidArgument, "a value of {} bytes is no ACL of version {}",
                      value.size(), POSIX_ACL_XATTR_VERSION);
  }
  std::vector<XattrEntry> entries(value.size() / sizeof(XattrEntry));
  if (entries.empty()) return std::nullopt;
  std::memcpy(entries.data(), value.substr(sizeof(header)).data(), value.size() - sizeof(header));
  RIDGE_TRY(validate_entries(entries));
  // The last but one is the mask, or without one the owning group.
  Acl acl{static_cast<uint32_t>(entries.front().access << 6 | entries.end()[-2].access << 3 |
                                entries.back().access)};
  for (const XattrEntry& entry : std::span(entries).subspan(1, entries.size() - 3)) {
    acl.entries.push_back(
        entry.tag == ACL_GROUP_OBJ
            ? AclEntry{.access = entry.access}
            : AclEntry{entry.tag == ACL_USER ? AclTag::kUser : AclTag::kGroup, entry.id, entry.access});
  }
  return std::optional(std::move(acl));
}

std::string format_acls(const Permissions& permissions) {
  if (permissions.acl_entries.empty() && !permissions.default_acl) return {};
  std::vector<std::string> texts;
  for (const XattrEntry& entry : list_xattr_entries({permissions.mode, permissions.acl_entries}))
    texts.push_back(format_entry(entry));
  if (permissions.default_acl) {
    for (const XattrEntry& entry : list_xattr_entries(*permissions.default_acl))
      texts.push_back("default:" + format_entry(entry));
  }
  return fmt::to_string(fmt::join(texts, ","));
}

}  // namespace ridge
