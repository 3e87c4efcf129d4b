#include "fuse/conversions.h"

#include <algorithm>

#include "base/wall_time.h"
#include "layout/chunk.h"

namespace ridge {
namespace {

constexpr uint64_t kStatBlockSize = 512;
// The size of the largest request of the kernel, so that buffered I/O libraries make few calls.
constexpr blksize_t kPreferredIoSize = kMiB;
constexpr double kPermanentTimeoutS = 1e9;

timespec to_timespec(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.time_since_epoch().count(), .tv_nsec = (time - seconds).count()};
}

TimeChange to_time_change(const timespec& time, bool is_now) {
  if (is_now) return {};
  return {make_wall_time(time.tv_sec, time.tv_nsec)};
}

uint64_t count_blocks(const Attributes& attributes) {
  if (attributes.type != FileType::kRegular) return 0;
  // Buffered writes have no chunk yet, and `tar --sparse` takes a file without blocks for one hole.
  const uint64_t stored_bytes = std::max(attributes.allocated_bytes, kStatBlockSize);
  return divide_rounding_up(std::min(attributes.size, stored_bytes), kStatBlockSize);
}

}  // namespace

struct stat to_stat(const Attributes& attributes) {
  struct stat status{};
  status.st_ino = to_integer(attributes.inode_id);
  status.st_mode = get_stat_mode(attributes.type, attributes.mode);
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.user_id;
  status.st_gid = attributes.group_id;
  status.st_rdev = attributes.device_number;
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = kPreferredIoSize;
  status.st_blocks = static_cast<blkcnt_t>(count_blocks(attributes));
  status.st_atim = to_timespec(attributes.access_time);
  status.st_mtim = to_timespec(attributes.modification_time);
  status.st_ctim = to_timespec(attributes.change_time);
  return status;
}

fuse_entry_param to_entry(const EntryReply& entry) {
  const double timeout_s = entry.is_permanent ? kPermanentTimeoutS : 0;
  return {.ino = entry.node_id,
          .generation = entry.generation,
          .attr = to_stat(entry.attributes),
          .attr_timeout = timeout_s,
          .entry_timeout = entry.is_name_leased ? to_seconds(kLeasedNameTimeout) : timeout_s};
}

FileInfo to_file_info(const fuse_file_info& file) { return {file.flags, file.fh, file.lock_owner}; }

fuse_file_info to_fuse_file_info(const FileInfo& info) {
  fuse_file_info file{};
  file.fh = info.handle_id;
  file.keep_cache = info.should_keep_pages;
  file.noflush = info.should_skip_flush;
  file.direct_io = info.uses_direct_io;
  return file;
}

AttributeChange to_attribute_change(const struct stat& values, int changed_fields) {
  const auto has_field = [changed_fields](int field) { return (changed_fields & field) != 0; };
  AttributeChange change;
  if (has_field(FUSE_SET_ATTR_MODE)) change.mode = values.st_mode & ALLPERMS;
  if (has_field(FUSE_SET_ATTR_UID)) change.user_id = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) change.group_id = values.st_gid;
  if (has_field(FUSE_SET_ATTR_SIZE)) change.size = values.st_size;
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    change.access_time = to_time_change(values.st_atim, has_field(FUSE_SET_ATTR_ATIME_NOW));
  }
  if (has_field(FUSE_SET_ATTR_MTIME)) {
    change.modification_time = to_time_change(values.st_mtim, has_field(FUSE_SET_ATTR_MTIME_NOW));
  }
  return change;
}

FileLock to_file_lock(const struct flock& lock, uint64_t owner_id) {
  FileLock result{.owner_id = owner_id,
                  .process_id = static_cast<uint32_t>(lock.l_pid),
                  .begin_offset = static_cast<uint64_t>(lock.l_start)};
  if (lock.l_type != F_UNLCK) result.mode = lock.l_type == F_RDLCK ? LockMode::kShared : LockMode::kExclusive;
  if (lock.l_len != 0) result.end_offset = result.begin_offset + lock.l_len;
  return result;
}

struct flock to_flock(const FileLock& lock) {
  struct flock result{};
  result.l_type = lock.mode == LockMode::kShared ? F_RDLCK : F_WRLCK;
  if (lock.mode == LockMode::kUnlocked) result.l_type = F_UNLCK;
  result.l_whence = SEEK_SET;
  result.l_start = static_cast<off_t>(lock.begin_offset);
  result.l_len = lock.end_offset == UINT64_MAX ? 0 : static_cast<off_t>(lock.end_offset - lock.begin_offset);
  result.l_pid = static_cast<pid_t>(lock.process_id);
  return result;
}

}  // namespace ridge
