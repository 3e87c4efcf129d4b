#include "meta/permissions.h"

#include <fmt/format.h>
#include <linux/capability.h>
#include <sys/stat.h>

namespace ridge {
namespace {

// The uid and gid of a user key that has no group.
constexpr uint32_t kOverflowId = 65534;

std::string format_access(AccessMask access, bool is_directory) {
  std::vector<std::string_view> names;
  if ((access & kReadAccess) != 0) names.emplace_back("read");
  if ((access & kWriteAccess) != 0) names.emplace_back("write");
  if ((access & kExecuteAccess) != 0) names.emplace_back(is_directory ? "search" : "execute");
  return fmt::to_string(fmt::join(names, " and "));
}

bool is_mapped(const std::vector<MappedIdRange>& ranges, uint32_t id) {
  return std::ranges::any_of(ranges, [id](MappedIdRange range) {
    return id >= range.first_id && id - range.first_id < range.count;
  });
}

// `Subject` is Inode or Attributes.
template <typename Subject>
bool has_linux_capability(const Caller& caller, const Subject& subject, int capability) {
  const LinuxCapabilities& capabilities = caller.credentials.linux_capabilities;
  return is_privileged(caller) || ((capabilities.mask & CAP_TO_MASK(capability)) != 0 &&
                                   is_mapped(capabilities.user_ids, subject.user_id) &&
                                   is_mapped(capabilities.group_ids, subject.group_id));
}

// The message has no name, which the caller might not be allowed to see. The client adds the path.
// `Subject` is Inode or Attributes.
template <typename Subject>
Status check_permissions(const Caller& caller, const Subject& subject, AccessMask access) {
  const Credentials& credentials = caller.credentials;
  if (credentials.is_prechecked) return {};
  const bool is_directory = subject.type == FileType::kDirectory;
  AccessMask denied_access = find_denied_access(credentials, get_permissions(subject), access);
  if (denied_access == 0) return {};
  if (has_linux_capability(caller, subject, CAP_DAC_OVERRIDE)) {
    const bool is_executable = is_directory || (subject.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    denied_access &= is_executable ? 0 : kExecuteAccess;
  }
  if (has_linux_capability(caller, subject, CAP_DAC_READ_SEARCH) && (access & kWriteAccess) == 0)
    denied_access &= is_directory ? 0 : kExecuteAccess;
  if (denied_access == 0) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "permission denied: uid {} lacks {} permission on the {} (owner {}:{}, mode {:04o}{})",
                    credentials.user_id, format_access(denied_access, is_directory),
                    is_directory ? "directory" : "file", subject.user_id, subject.group_id, subject.mode,
                    subject.acl_entries.empty() ? "" : ", with an ACL");
}

Result<std::optional<Acl>> decode_new_acl(const std::optional<std::string>& value, const Inode& inode) {
  if (!value) return std::nullopt;
  if (inode.type == FileType::kSymlink) return Error{ErrorCode::kUnsupported, "a symbolic link has no ACL"};
  RIDGE_ASSIGN(std::optional<Acl> acl, decode_acl_xattr(*value));
  if (!acl) return acl;
  // Linux shows this id for a user or a group that the reader's user namespace does not map.
  constexpr uint32_t kUnmappedId = UINT32_MAX;
  if (std::ranges::count(acl->entries, kUnmappedId, &AclEntry::id) > 0)
    return make_error(ErrorCode::kInvalidArgument, "an ACL entry has the unmapped id {}", kUnmappedId);
  if (acl->entries.size() <= kMaxNamedAclEntryCount + 1) return acl;
  return make_error(ErrorCode::kNoSpace, "an ACL names {} users and groups; the limit is {}",
                    acl->entries.size() - 1, kMaxNamedAclEntryCount);
}

void clear_set_id_bits(const Caller& caller, Inode& inode) {
  inode.mode = remove_set_id_bits(
      inode.mode, has_linux_capability(caller, inode, CAP_FSETID) || is_group_member(caller, inode.group_id));
}

bool should_clear_set_id_bits(const Caller& caller, const AttributeChange& change, const Inode& inode) {
  if (inode.directory) return false;
  if (change.user_id || change.group_id) return true;
  return change.should_clear_set_id_bits &&
         (change.is_open_for_writing ? check_content_access(caller, inode, kWriteAccess)
                                     : check_owner(caller, inode));
}

Status check_ownership_change(const Caller& caller, const AttributeChange& change, const Inode& inode) {
  if (has_linux_capability(caller, inode, CAP_CHOWN) || (!change.user_id && !change.group_id)) return {};
  RIDGE_TRY(check_owner(caller, inode));
  if (change.user_id && *change.user_id != inode.user_id) {
    return make_error(ErrorCode::kNotPermitted, "only root may change the owner");
  }
  if (change.group_id && *change.group_id != inode.group_id && !is_group_member(caller, *change.group_id)) {
    return make_error(ErrorCode::kNotPermitted, "uid {} is not a member of group {}",
                      caller.credentials.user_id, *change.group_id);
  }
  return {};
}

// As inode_owner_or_capable() of Linux. Unlike a removal in a sticky directory, it needs no mapped group.
Status check_attribute_owner(const Caller& caller, const Inode& inode) {
  const LinuxCapabilities& capabilities = caller.credentials.linux_capabilities;
  if ((capabilities.mask & CAP_TO_MASK(CAP_FOWNER)) != 0 && is_mapped(capabilities.user_ids, inode.user_id))
    return {};
  return check_owner(caller, inode);
}

Status check_attribute_change(const Caller& caller, const AttributeChange& change, const Inode& inode) {
  RIDGE_TRY(check_ownership_change(caller, change, inode));
  const bool has_explicit_time = (change.access_time && change.access_time->time) ||
                                 (change.modification_time && change.modification_time->time);
  if (change.mode || change.access_acl || change.default_acl || change.policy || has_explicit_time)
    RIDGE_TRY(check_attribute_owner(caller, inode));
  if (change.size) {
    return change.is_open_for_writing ? check_content_access(caller, inode, kWriteAccess)
                                      : check_access(caller, inode, kWriteAccess);
  }
  if ((change.access_time || change.modification_time) && !check_attribute_owner(caller, inode)) {
    return check_access(caller, inode, kWriteAccess);
  }
  return {};
}

}  // namespace

Caller make_caller(const Identity& identity, const Credentials& asserted_credentials) {
  if (identity.role != Role::kUser) {
    // Only the header's `assumed_path` is validated, and it can be long.
    const auto& [user_id, group_id, group_ids, is_prechecked, capabilities, assumed_path, umask] =
        asserted_credentials;
    return {.credentials = {user_id, group_id, group_ids, is_prechecked, capabilities, {}, umask},
            .key_id = identity.key_id};
  }
  return {.credentials = {.user_id = identity.user_id,
                          .group_id = identity.group_ids.empty() ? kOverflowId : identity.group_ids.front(),
                          .supplementary_group_ids = identity.group_ids,
                          .umask = asserted_credentials.umask},
          .is_user_key = true,
          .key_id = identity.key_id,
          .secret_generation = identity.secret_generation};
}

Identity make_capability_holder(const Caller& caller) {
  Identity holder{.role = Role::kUser};
  holder.key_id = caller.key_id;
  holder.secret_generation = caller.secret_generation;
  return holder;
}

bool is_privileged(const Caller& caller) {
  return caller.credentials.user_id == 0 || caller.credentials.is_prechecked;
}

bool is_group_member(const Caller& caller, uint32_t group_id) {
  return caller.credentials.is_group_member(group_id);
}

Status check_access(const Caller& caller, const Inode& inode, AccessMask access) {
  return check_permissions(caller, inode, access);
}

Status check_access(const Caller& caller, const Attributes& attributes, AccessMask access) {
  return check_permissions(caller, attributes, access);
}

Status check_content_access(const Caller& caller, const Inode& inode, AccessMask access) {
  if (!caller.is_user_key || caller.credentials.user_id == inode.user_id) return {};
  if (access == kWriteAccess && caller.writable_inode_id == inode.id) return {};
  if (access == kReadAccess && caller.readable_inode_id == inode.id) return {};
  return check_access(caller, inode, access);
}

Status check_owner(const Caller& caller, const Inode& inode) {
  if (has_linux_capability(caller, inode, CAP_FOWNER) || caller.credentials.user_id == inode.user_id)
    return {};
  return make_error(ErrorCode::kNotPermitted, "operation not permitted: uid {} is not the owner (uid {})",
                    caller.credentials.user_id, inode.user_id);
}

bool may_act_as_owner(const Caller& caller, const Attributes& attributes) {
  return has_linux_capability(caller, attributes, CAP_FOWNER) ||
         caller.credentials.user_id == attributes.user_id;
}

bool is_removal_restricted(const Caller& caller, const Inode& directory) {
  return (directory.mode & S_ISVTX) != 0 && !is_privileged(caller) &&
         caller.credentials.user_id != directory.user_id;
}

void set_initial_ownership(const Caller& caller, const Attributes& directory, uint32_t mode, Inode& inode) {
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  inode.user_id = caller.credentials.user_id;
  inode.group_id = inherits_group ? directory.group_id : caller.credentials.group_id;
  if (inode.type == FileType::kSymlink) {
    inode.mode = ACCESSPERMS;
  } else if (const std::optional<Acl>& acl = directory.default_acl) {
    inode.mode = mode & (acl->mode | S_ISUID | S_ISGID | S_ISVTX);
    inode.acl_entries = acl->entries;
    if (inode.type == FileType::kDirectory) inode.default_acl = acl;
  } else {
    inode.mode = mode & ALLPERMS & ~(caller.credentials.umask & ACCESSPERMS);
  }
  if (inode.type == FileType::kDirectory) {
    inode.mode = (inode.mode & (ACCESSPERMS | S_ISVTX)) | (inherits_group ? S_ISGID : 0);
  } else if (!has_linux_capability(caller, directory, CAP_FSETID) &&
             !is_group_member(caller, inode.group_id)) {
    inode.mode &= ~uint32_t{S_ISGID};
  }
}

Status apply_attribute_change(const Caller& caller, const AttributeChange& change, WallTime now,
                              Inode& inode) {
  if (change.policy && !inode.directory) {
    return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory, so it has no policy", inode.id);
  }
  RIDGE_ASSIGN(const std::optional<Acl> access_acl, decode_new_acl(change.access_acl, inode));
  RIDGE_ASSIGN(const std::optional<Acl> default_acl, decode_new_acl(change.default_acl, inode));
  if (default_acl && !inode.directory) {
    return make_error(ErrorCode::kPermissionDenied, "inode {} is not a directory, so it has no default ACL",
                      inode.id);
  }
  RIDGE_TRY(check_attribute_change(caller, change, inode));
  if (change.size) record_content_change(caller, now, inode);
  if (should_clear_set_id_bits(caller, change, inode)) clear_set_id_bits(caller, inode);
  inode.user_id = change.user_id.value_or(inode.user_id);
  inode.group_id = change.group_id.value_or(inode.group_id);
  if (change.access_acl) inode.acl_entries = access_acl.value_or(Acl()).entries;
  if (change.default_acl) inode.default_acl = default_acl;
  if (change.mode || access_acl) {
    inode.mode = change.mode.value_or(inode.mode) & ALLPERMS;
    if (access_acl) inode.mode = (inode.mode & ~uint32_t{ACCESSPERMS}) | access_acl->mode;
    if (!has_linux_capability(caller, inode, CAP_FSETID) && !is_group_member(caller, inode.group_id))
      inode.mode &= ~uint32_t{S_ISGID};
  }
  if (change.access_time) inode.access_time = change.access_time->time.value_or(now);
  if (change.modification_time) inode.modification_time = change.modification_time->time.value_or(now);
  if (change.modification_time && inode.type == FileType::kRegular) ++inode.modification_count;
  if (change.policy) inode.directory->policy = *change.policy;
  inode.change_time = now;
  return {};
}

WallTime select_modification_time(const Caller& caller, const Inode& inode,
                                  std::optional<WallTime> requested_time, WallTime now) {
  return requested_time && check_owner(caller, inode) ? *requested_time : now;
}

FileLayout redact_layout(const Caller& caller, FileLayout layout) {
  if (caller.is_user_key) layout.truncating_session_id = {};
  return layout;
}

void record_content_change(const Caller& caller, WallTime now, Inode& inode) {
  ++inode.modification_count;
  inode.modification_time = now;
  inode.change_time = now;
  if (caller.credentials.user_id != 0) clear_set_id_bits(caller, inode);
}

}  // namespace ridge
