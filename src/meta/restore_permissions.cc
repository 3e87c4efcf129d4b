#include "meta/restore_permissions.h"

#include <sys/stat.h>

namespace ridge {
namespace {

// Returns `permissions` with read permission for exactly those classes of users that have one of `access`.
Permissions convert_access_to_read(Permissions permissions, AccessMask access) {
  const auto convert = [access](uint32_t bits) -> uint32_t { return (bits & access) != 0 ? kReadAccess : 0; };
  // An empty mask would disable the ACL.
  const uint32_t nonzero_mask_bit = (permissions.mode & S_IRWXG) != 0 ? S_IWGRP : 0;
  permissions.mode = convert(permissions.mode >> 3) << 3 | nonzero_mask_bit | convert(permissions.mode);
  for (AclEntry& entry : permissions.acl_entries) entry.access = convert(entry.access);
  return permissions;
}

// True if only its directory has kept some user from `inode`, and the destination would not.
bool is_exposed(const Inode& inode, const Permissions& before, const Permissions& after) {
  return inode.type != FileType::kSymlink && may_add_searchers(before, after) &&
         may_add_readers(convert_access_to_read(before, kExecuteAccess),
                         convert_access_to_read(get_permissions(inode), S_IRWXO));
}

}  // namespace

bool may_add_searchers(const Permissions& before, const Permissions& after) {
  return may_add_readers(convert_access_to_read(before, kExecuteAccess),
                         convert_access_to_read(after, kExecuteAccess));
}

Status check_link_target(const Caller& caller, const Attributes& target) {
  if (target.type == FileType::kDirectory) {
    return make_error(ErrorCode::kNotPermitted, "a directory cannot have a hard link");
  }
  if (may_act_as_owner(caller, target)) return {};
  if (target.type != FileType::kRegular || !check_access(caller, target, kReadAccess | kWriteAccess)) {
    return make_error(ErrorCode::kNotPermitted, "uid {} neither owns the file nor may read and write it",
                      caller.credentials.user_id);
  }
  if (remove_set_id_bits(target.mode, true) == target.mode) return {};
  return make_error(ErrorCode::kNotPermitted, "only its owner may link a file with mode {:04o}", target.mode);
}

uint32_t get_mode_for_generation(const Inode& inode, Generation generation, bool is_open) {
  // Any directory above the file may have kept the earlier contents private, and no record shows that.
  const bool is_earlier = generation < inode.contents.layout.data_generation ||
                          (is_open && generation < inode.disclosed_generation);
  return is_earlier ? inode.mode & S_IRWXU : inode.mode;
}

Result<uint32_t> get_mode_for_restored_name(const Caller& caller, const Inode& inode,
                                            const NameRemoval& removal,
                                            const Permissions& destination_permissions) {
  const bool has_other_name = !inode.directory && !inode.links.empty();
  uint32_t mode = inode.mode;
  if ((inode.type == FileType::kCharacterDevice || inode.type == FileType::kBlockDevice) &&
      !is_privileged(caller))
    return make_error(ErrorCode::kRefused, "only root may restore a device node");
  if (!inode.directory && !check_owner(caller, inode)) {
    // No shard knows whether a process still uses it.
    if (inode.type == FileType::kFifo || inode.type == FileType::kSocket) {
      return make_error(ErrorCode::kRefused, "only root and its owner, uid {}, may restore a FIFO or socket",
                        inode.user_id);
    }
    if (has_other_name || inode.change_time != removal.change_time) {
      return make_error(
          ErrorCode::kRefused, "the file {}, so only root and its owner, uid {}, may restore it",
          has_other_name ? "has another name" : "has changed since this name was removed", inode.user_id);
    }
    mode = remove_set_id_bits(mode, true);
  }
  if (!is_exposed(inode, removal.directory_permissions, destination_permissions)) return mode;
  if (!has_other_name) return mode & ~uint32_t{S_IRWXG | S_IRWXO};
  return make_error(ErrorCode::kRefused,
                    "more users may search its directory than at its removal (mode {:04o}), and the file has "
                    "another name; link that name instead",
                    removal.directory_permissions.mode);
}

}  // namespace ridge
