#include "cli/copy/local_target.h"

#include <absl/random/random.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <filesystem>

#include "cli/copy/local_attributes.h"

namespace ridge {
namespace {

std::string make_temporary_path(const std::string& path) {
  thread_local absl::BitGen random;
  return fmt::format("{}.ridge-partial-{:016x}", path.substr(0, path.rfind('/') + 1), random());
}

Error make_write_error(int error_number, const std::string& path) {
  return make_system_error(error_number, "cannot write " + path);
}

Status rename_temporary_file(const std::string& temporary_path, const std::string& path,
                             bool should_overwrite) {
  if (::renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(),
                  should_overwrite ? 0 : RENAME_NOREPLACE) == 0)
    return {};
  // NFS refuses every flag of renameat2().
  if (errno != EINVAL || should_overwrite || ::link(temporary_path.c_str(), path.c_str()) != 0)
    return make_write_error(errno, path);
  ::unlink(temporary_path.c_str());
  return {};
}

// Gives `descriptor` the owner and group of the file `path` as far as this user may, and with
// `should_copy_mode` its mode and ACL.
Status copy_permissions(const std::string& path, const struct stat& existing, int descriptor,
                        bool should_copy_mode) {
  // EINVAL is for an id that the user namespace does not map.
  const auto is_refused = [] { return errno == EPERM || errno == EINVAL; };
  const bool has_group = ::fchown(descriptor, existing.st_uid, existing.st_gid) == 0 ||
                         (is_refused() && ::fchown(descriptor, -1, existing.st_gid) == 0);
  if (!has_group && !is_refused()) return make_write_error(errno, path);
  if (!should_copy_mode) return {};
  std::string acl(XATTR_SIZE_MAX, '\0');
  const ssize_t acl_size = ::getxattr(path.c_str(), kAccessAclName, acl.data(), acl.size());
  // The new file may have inherited an ACL from its directory.
  const int acl_status = acl_size >= 0      ? ::fsetxattr(descriptor, kAccessAclName, acl.data(), acl_size, 0)
                         : errno == ENODATA ? ::fremovexattr(descriptor, kAccessAclName)
                                            : -1;
  if (acl_status != 0 && errno != ENODATA && errno != EOPNOTSUPP) return make_write_error(errno, path);
  mode_t mode = existing.st_mode & ACCESSPERMS;
  if (!has_group) {
    // With another group, nobody gains access if both the group and others get what both had.
    const mode_t common_permissions = mode & (mode >> 3) & S_IRWXO;
    mode = (mode & S_IRWXU) | (common_permissions << 3) | common_permissions;
  }
  if (::fchmod(descriptor, mode) != 0) return make_write_error(errno, path);
  return {};
}

// True for names of open descriptors, which must not be replaced even if they lead to a regular file.
bool is_descriptor_path(std::string_view path) {
  return path == "-" || path == "/dev/stdout" || path.starts_with("/dev/fd/") ||
         path.starts_with("/proc/self/fd/");
}

}  // namespace

LocalTarget::~LocalTarget() {
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
}

Status LocalTarget::open_in_place() {
  descriptor_ = UniqueDescriptor(
      path_ == "-" ? ::dup(STDOUT_FILENO) : ::open(path_.c_str(), O_WRONLY | O_TRUNC | O_NOCTTY | O_CLOEXEC));
  if (!descriptor_.is_valid()) return make_write_error(errno, path_);
  return {};
}

Status LocalTarget::open() {
  if (is_descriptor_path(path_)) return open_in_place();
  struct stat existing{};
  bool does_exist = ::lstat(path_.c_str(), &existing) == 0;
  if (!does_exist && errno != ENOENT) return make_write_error(errno, path_);
  if (does_exist && !target_.should_overwrite) return make_write_error(EEXIST, path_);
  if (S_ISLNK(existing.st_mode) && !target_.should_follow_symlink) does_exist = false;
  if (does_exist && S_ISLNK(existing.st_mode)) {
    std::error_code error;
    const std::string target_path = std::filesystem::canonical(path_, error);
    if (error) return make_system_error(error.value(), "cannot follow the symbolic link " + path_);
    path_ = target_path;
    return open();
  }
  if (does_exist && !S_ISREG(existing.st_mode)) return open_in_place();
  if (does_exist && ::eaccess(path_.c_str(), W_OK) != 0) return make_write_error(errno, path_);

  // With `changes`, only the owner has access until finish() applies them.
  const bool has_changes = !target_.changes.empty();
  const std::string temporary_path = make_temporary_path(path_);
  descriptor_ = UniqueDescriptor(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                        does_exist || has_changes ? 0600 : target_.mode));
  if (!descriptor_.is_valid()) return make_write_error(errno, path_);
  temporary_path_ = temporary_path;
  return does_exist ? copy_permissions(path_, existing, descriptor_.get(), !has_changes) : Status();
}

Status LocalTarget::write_in_place(uint64_t offset, const ByteChain& data) {
  int error_number = 0;
  while (written_end_ < offset && error_number == 0) {
    ByteChain zeros;
    zeros.append_zeros(std::min(offset - written_end_, kChunkSize));
    written_end_ += zeros.size();
    error_number = write_fully(descriptor_.get(), zeros);
  }
  if (error_number == 0) error_number = write_fully(descriptor_.get(), data);
  if (error_number != 0) return make_write_error(error_number, path_);
  written_end_ += data.size();
  return {};
}

Status LocalTarget::write(const FileExtent& extent) {
  if (temporary_path_.empty()) return write_in_place(extent.offset, extent.data);
  for (const ByteRange range : find_nonzero_ranges(extent.data)) {
    const int error_number = write_fully(descriptor_.get(), extent.data.slice(range.begin, range.size()),
                                         extent.offset + range.begin);
    if (error_number != 0) return make_write_error(error_number, path_);
    written_end_ = extent.offset + range.end;
  }
  // Starts the write-back now, so that it overlaps with the rest of the copy instead of delaying the final
  // sync.
  ::sync_file_range(descriptor_.get(), static_cast<off_t>(extent.offset),
                    static_cast<off_t>(extent.data.size()), SYNC_FILE_RANGE_WRITE);
  return {};
}

Result<std::string> LocalTarget::finish(uint64_t size) {
  if (temporary_path_.empty()) {
    RIDGE_TRY(write_in_place(size, {}));
    // Pipes, terminals and most devices have nothing to sync, and report EINVAL.
    if (::fsync(descriptor_.get()) != 0 && errno != EINVAL) return make_write_error(errno, path_);
    return std::string();
  }
  if (written_end_ < size && ::ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0)
    return make_write_error(errno, path_);
  RIDGE_TRY(set_local_attributes(temporary_path_, target_));
  // A write error may show only here, and must not cost the file that has the name.
  if (::fsync(descriptor_.get()) != 0 || ::close(descriptor_.release()) != 0)
    return make_write_error(errno, path_);
  RIDGE_TRY(rename_temporary_file(temporary_path_, path_, target_.should_overwrite));
  temporary_path_.clear();
  return path_;
}

Status make_local_special_file(const std::string& path, const Attributes& source,
                               const std::string& symlink_target, const TargetAttributes& target) {
  const bool is_symlink = source.type == FileType::kSymlink;
  const std::string temporary_path = make_temporary_path(path);
  if ((is_symlink ? ::symlink(symlink_target.c_str(), temporary_path.c_str())
                  : ::mknod(temporary_path.c_str(), get_stat_mode(source.type, target.mode),
                            source.device_number)) != 0)
    return make_write_error(errno, path);
  Status status = set_local_attributes(temporary_path, target);
  if (status) status = rename_temporary_file(temporary_path, path, target.should_overwrite);
  if (!status) ::unlink(temporary_path.c_str());
  return status;
}

Status make_local_link(const CopyNode& file, const std::string& path, bool should_overwrite) {
  const std::string temporary_path = make_temporary_path(path);
  if (::linkat(AT_FDCWD, file.location.path.c_str(), AT_FDCWD, temporary_path.c_str(), 0) != 0)
    return make_write_error(errno, path);
  struct stat linked{};
  const bool has_status = ::lstat(temporary_path.c_str(), &linked) == 0;
  const CopyNode node = make_local_node(path, linked);
  // A file system may reuse an inode number at once.
  const Status status = has_status && node.is_same_file(file) &&
                                node.attributes.modification_time == file.attributes.modification_time
                            ? rename_temporary_file(temporary_path, path, should_overwrite)
                            : make_error(ErrorCode::kStaleHandle, "{} has been replaced", file.location.path);
  // A rename between two names of one file keeps both.
  ::unlink(temporary_path.c_str());
  return status;
}

}  // namespace ridge
