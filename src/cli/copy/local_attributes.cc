#include "cli/copy/local_attributes.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>

#include "base/wall_time.h"

namespace ridge {
namespace {

bool is_absent_xattr_error(int error_number) { return error_number == ENODATA || error_number == EOPNOTSUPP; }

// `read_value` has the last two parameters and the result of getxattr(2). An absent value is empty.
Result<std::string> read_xattr_value(const std::string& path, auto read_value) {
  std::string value;
  ssize_t size = read_value(nullptr, 0);
  if (size > 0) {
    value.resize(XATTR_SIZE_MAX);
    size = read_value(value.data(), value.size());
  }
  if (size >= 0) return value.substr(0, size);
  if (is_absent_xattr_error(errno)) return std::string();
  return make_system_error(errno, "cannot read the extended attributes of " + path);
}

Result<std::optional<Acl>> read_acl(const std::string& path, const char* name) {
  RIDGE_ASSIGN(const std::string value,
               read_xattr_value(path, std::bind_front(::getxattr, path.c_str(), name)));
  return decode_acl_xattr(value);
}

Status write_acl(const std::string& path, const char* name, const std::optional<std::string>& value) {
  if (!value || (value->empty() ? ::removexattr(path.c_str(), name) == 0 || is_absent_xattr_error(errno)
                                : ::setxattr(path.c_str(), name, value->data(), value->size(), 0) == 0))
    return {};
  return make_system_error(errno, "cannot set the ACL of " + path);
}

// Returns the first of `changes` whose owner and group the file has got.
Result<const AttributeChange*> change_owner(const std::string& path,
                                            std::span<const AttributeChange> changes) {
  for (const AttributeChange& change : changes) {
    if ((!change.user_id && !change.group_id) ||
        ::lchown(path.c_str(), change.user_id.value_or(-1), change.group_id.value_or(-1)) == 0)
      return &change;
    // EINVAL is for an id that the user namespace does not map.
    if (errno != EPERM && errno != EINVAL) break;
  }
  return make_system_error(errno, "cannot set the owner of " + path);
}

}  // namespace

CopyNode make_local_node(const std::string& path, const struct stat& status) {
  CopyNode node{{path},
                {.inode_id = InodeId{status.st_ino},
                 .type = get_file_type(status.st_mode).value_or(FileType::kRegular),
                 .mode = status.st_mode & ALLPERMS,
                 .user_id = status.st_uid,
                 .group_id = status.st_gid,
                 .link_count = static_cast<uint32_t>(status.st_nlink),
                 .size = static_cast<uint64_t>(status.st_size),
                 .modification_time = make_wall_time(status.st_mtim.tv_sec, status.st_mtim.tv_nsec),
                 .device_number = status.st_rdev},
                status.st_dev};
  node.attributes.allocated_bytes = std::min<uint64_t>(status.st_blocks * S_BLKSIZE, status.st_size);
  return node;
}

Status read_open_file_acl(int descriptor, const std::string& path, Attributes& attributes) {
  RIDGE_ASSIGN(const std::string value,
               read_xattr_value(path, std::bind_front(::fgetxattr, descriptor, kAccessAclName)));
  RIDGE_ASSIGN(const std::optional<Acl> acl, decode_acl_xattr(value));
  attributes.acl_entries = acl.value_or(Acl()).entries;
  return {};
}

Status read_local_acls(const std::string& path, Attributes& attributes) {
  if (attributes.type == FileType::kSymlink) return {};
  RIDGE_ASSIGN(const std::optional<Acl> acl, read_acl(path, kAccessAclName));
  attributes.acl_entries = acl.value_or(Acl()).entries;
  if (attributes.type != FileType::kDirectory) return {};
  RIDGE_ASSIGN(attributes.default_acl, read_acl(path, kDefaultAclName));
  return {};
}

Result<std::vector<Xattr>> read_local_xattrs(const std::string& path) {
  RIDGE_ASSIGN(const std::string list, read_xattr_value(path, std::bind_front(::llistxattr, path.c_str())));
  std::vector<Xattr> xattrs;
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(list, '\0'))) {
    if (!is_copied_xattr(name)) continue;
    RIDGE_ASSIGN(std::string value,
                 read_xattr_value(path, std::bind_front(::lgetxattr, path.c_str(), name.c_str())));
    xattrs.push_back({name, std::move(value)});
  }
  return xattrs;
}

Status set_local_attributes(const std::string& path, const TargetAttributes& target) {
  if (target.changes.empty()) return {};
  for (const auto& [name, value] : target.xattrs) {
    if (::lsetxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) != 0)
      return make_system_error(
          errno, fmt::format("cannot set the extended attribute {} of {}", quote_name(name), path));
  }
  RIDGE_ASSIGN(const AttributeChange* change, change_owner(path, target.changes));
  if (target.modification_time) {
    const std::array<timespec, 2> times = {
        timespec{.tv_nsec = UTIME_OMIT},
        absl::ToTimespec(absl::FromUnixNanos(target.modification_time->time_since_epoch().count()))};
    if (::utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) != 0)
      return make_system_error(errno, "cannot set the time of " + path);
  }
  RIDGE_TRY(write_acl(path, kDefaultAclName, change->default_acl));
  RIDGE_TRY(write_acl(path, kAccessAclName, change->access_acl));
  if (change->mode && ::chmod(path.c_str(), *change->mode) != 0)
    return make_system_error(errno, "cannot set the mode of " + path);
  return {};
}

}  // namespace ridge
