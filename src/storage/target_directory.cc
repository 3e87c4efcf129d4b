#include "storage/target_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "runtime/runtime.h"
#include "storage/state_file.h"

namespace ridge::storage {
namespace {

FileSystem& get_file_system() { return get_runtime().get_file_system(); }

std::string get_lock_path(const std::string& directory) { return directory + "/lock"; }

std::string get_segment_name(SegmentId segment_id) {
  return fmt::format("{:08x}.segment", to_integer(segment_id));
}

uint64_t generate_nonzero_number() {
  uint64_t number = 0;
  get_runtime().fill_secure_random({reinterpret_cast<char*>(&number), sizeof(number)});
  return number | 1;
}

// Fails with kIo unless the path of `name` in `directory` leads to `file`.
Task<Status> check_file_identity(const std::string& directory, std::string name, DiskFile& file) {
  const auto identity = co_await get_file_system().get_identity(directory, name);
  if (!identity.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(identity);
  RIDGE_CO_ASSIGN(const auto expected_identity, file.get_identity());
  if (identity && *identity == expected_identity) co_return {};
  co_return make_error(ErrorCode::kIo, "{}/{} was replaced or removed while it was open", directory, name);
}

}  // namespace

Task<Result<std::unique_ptr<TargetDirectory>>> TargetDirectory::open(std::string path, uint64_t cluster_id,
                                                                     bool may_format) {
  if (may_format) {
    // A dangling symbolic link gives kAlreadyExists. The opening of the lock file reports it as absent.
    const Status status = co_await get_file_system().create_directories(path);
    if (!status.has_error_code(ErrorCode::kAlreadyExists)) RIDGE_CO_TRY(status);
  }
  auto lock_file = co_await get_file_system().open(
      get_lock_path(path), {.should_create = may_format, .should_lock = true, .should_lock_directory = true});
  if (lock_file.has_error_code(ErrorCode::kWouldBlock))
    co_return make_error(ErrorCode::kWouldBlock, "target directory {} is in use by another process", path);
  auto directory = std::make_unique<TargetDirectory>();
  directory->path_ = std::move(path);
  RIDGE_CO_ASSIGN(directory->lock_file_, std::move(lock_file));
  RIDGE_CO_ASSIGN(directory->identity_, co_await get_file_system().get_identity(directory->path_, "."));
  RIDGE_CO_ASSIGN(directory->mount_point_, co_await get_file_system().find_mount_point(directory->path_));
  // The two calls above resolved the path, at which another disk may have appeared since the lock.
  RIDGE_CO_TRY(co_await check_file_identity(directory->path_, "lock", *directory->lock_file_));
  RIDGE_CO_TRY(co_await directory->load_superblock(cluster_id, may_format));
  co_return directory;
}

Task<Status> TargetDirectory::load_superblock(uint64_t cluster_id, bool may_format) {
  Result<Superblock> stored = co_await read_state_file<Superblock>(get_superblock_path());
  if (may_format && stored.has_error_code(ErrorCode::kNotFound)) {
    RIDGE_CO_ASSIGN(const std::vector<SegmentId> segment_ids, co_await list_segments());
    if (!segment_ids.empty()) {
      co_return make_error(ErrorCode::kCorrupt,
                           "target directory {} has {} segments but no superblock; restore it, or empty the "
                           "directory to make a new target",
                           path_, segment_ids.size());
    }
    superblock_ = {cluster_id, generate_nonzero_number(), generate_nonzero_number()};
    co_return co_await write_state_file(get_superblock_path(), superblock_);
  }
  RIDGE_CO_ASSIGN(superblock_, std::move(stored));
  if (superblock_.cluster_id != cluster_id) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "target directory {} belongs to cluster {:016x}, not to cluster {:016x}", path_,
                         superblock_.cluster_id, cluster_id);
  }
  // The previous process may have ended before it made a name durable.
  const Status status = co_await sync_names();
  if (status || status.has_error_code(ErrorCode::kBusy)) co_return status;
  // Also after kNoSpace the disk serves its blobs, but no put may rely on them.
  record_write_status(Error{ErrorCode::kIo, status.error().message});
  co_return {};
}

Task<Status> TargetDirectory::assign_target_id(TargetId target_id) {
  if (superblock_.target_id == target_id) co_return {};
  if (superblock_.target_id != TargetId{}) {
    co_return make_error(ErrorCode::kConflict, "target directory {} is target {} and cannot become target {}",
                         path_, superblock_.target_id, target_id);
  }
  Superblock superblock = superblock_;
  superblock.target_id = target_id;
  RIDGE_CO_TRY(co_await write_state_file(get_superblock_path(), superblock));
  superblock_ = superblock;
  co_return {};
}

Task<Status> TargetDirectory::rewrite_superblock() {
  // While the id is zero, assign_target_id() may be writing the file.
  if (superblock_.target_id == TargetId{}) co_return {};
  RIDGE_CO_TRY(co_await check_presence());
  co_return co_await write_state_file(get_superblock_path(), superblock_);
}

Task<Status> TargetDirectory::check_presence() const {
  // A copy has the same disk id, but lacks what is written to the open segments.
  if (const auto identity = co_await get_file_system().get_identity(path_, ".");
      identity ? *identity != identity_ : identity.error().code != ErrorCode::kBusy)
    co_return make_error(ErrorCode::kIo, "target directory {} was unmounted or replaced, or is inaccessible",
                         path_);
  const auto lock_file = co_await get_file_system().open(get_lock_path(path_), {});
  if (lock_file) {
    RIDGE_CO_ASSIGN(const auto identity, (*lock_file)->get_identity());
    RIDGE_CO_ASSIGN(const auto expected_identity, lock_file_->get_identity());
    if (identity == expected_identity) co_return {};
  }
  // Another program may have deleted the lock file.
  const Result<Superblock> stored = co_await read_state_file<Superblock>(get_superblock_path(), false);
  if (stored && stored->disk_id != superblock_.disk_id)
    co_return make_error(ErrorCode::kIo, "target directory {} now holds another disk, target {}", path_,
                         stored->target_id);
  if (!stored.has_error_code(ErrorCode::kNotFound)) co_return {};
  co_return make_error(ErrorCode::kIo, "target directory {} was unmounted or erased", path_);
}

Task<Status> TargetDirectory::probe_disk() const {
  RIDGE_CO_TRY(co_await check_presence());
  const auto file = co_await get_file_system().open(get_superblock_path(), {.is_direct = true});
  if (file.has_error_code(ErrorCode::kBusy) || file.has_error_code(ErrorCode::kNotFound))
    co_return file.error();
  if (!file) co_return Error{ErrorCode::kIo, file.error().message};
  RIDGE_CO_TRY(co_await (*file)->read(0, kDiskBlockSize));
  co_return {};
}

std::string TargetDirectory::get_segment_path(SegmentId segment_id) const {
  return path_ + "/" + get_segment_name(segment_id);
}

DiskPosition TargetDirectory::get_position(SegmentId segment_id, uint64_t offset) const {
  return {superblock_.salt, segment_id, static_cast<uint32_t>(offset)};
}

Task<Result<std::vector<SegmentId>>> TargetDirectory::list_segments() const {
  RIDGE_CO_ASSIGN(const std::vector<std::string> names, co_await get_file_system().list_directory(path_));
  std::vector<SegmentId> segment_ids;
  for (const std::string& name : names) {
    uint32_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, 16);
    if (name == get_segment_name(SegmentId{number})) segment_ids.push_back(SegmentId{number});
  }
  co_return segment_ids;
}

Task<Result<std::unique_ptr<DiskFile>>> TargetDirectory::open_segment(SegmentId segment_id,
                                                                      bool should_create) {
  if (should_create) RIDGE_CO_TRY(co_await check_presence());
  co_return co_await get_file_system().open(get_segment_path(segment_id),
                                            {.should_create = should_create, .is_direct = true});
}

Task<Status> TargetDirectory::check_segment_identity(SegmentId segment_id, DiskFile& file) const {
  return check_file_identity(path_, get_segment_name(segment_id), file);
}

Task<Result<std::shared_ptr<DiskFile>>> TargetDirectory::get_segment(SegmentId segment_id) {
  if (const auto cached = cached_files_.find(segment_id); cached != cached_files_.end()) {
    cached->second.use_sequence = ++use_count_;
    co_return cached->second.file;
  }
  const uint64_t previous_close_count = close_count_;
  RIDGE_CO_ASSIGN(std::shared_ptr<DiskFile> file, co_await open_segment(segment_id));
  // A cached handle of a file that was removed meanwhile would keep its space allocated.
  if (close_count_ != previous_close_count) co_return file;
  cached_files_[segment_id] = {file, ++use_count_};
  if (cached_files_.size() > max_cached_count_) {
    cached_files_.erase(std::ranges::min_element(
        cached_files_, {}, [](const auto& entry) { return entry.second.use_sequence; }));
  }
  co_return file;
}

void TargetDirectory::close_segment(SegmentId segment_id) {
  ++close_count_;
  cached_files_.erase(segment_id);
}

Task<Status> TargetDirectory::remove_segment(SegmentId segment_id) {
  RIDGE_CO_TRY(co_await check_presence());
  // The last reference frees the blocks. That should be the asynchronous removal, not a blocking close.
  close_segment(segment_id);
  const Status status = co_await get_file_system().remove(get_segment_path(segment_id));
  close_segment(segment_id);
  co_return status.has_error_code(ErrorCode::kNotFound) ? Status() : status;
}

Task<Status> TargetDirectory::sync_names() { return get_file_system().sync_directory(path_); }

Task<Status> TargetDirectory::allocate_reserve(uint64_t size) {
  const Semaphore::Permit lock = co_await reserve_mutex_.acquire();
  if (reserve_size_ >= size) co_return {};
  RIDGE_CO_TRY(co_await check_presence());
  RIDGE_CO_ASSIGN(const auto file,
                  co_await get_file_system().open(get_reserve_path(), {.should_create = true}));
  RIDGE_CO_TRY(co_await file->allocate(size));
  RIDGE_CO_TRY(co_await file->sync());
  RIDGE_CO_TRY(co_await sync_names());
  reserve_size_ = size;
  co_return {};
}

Task<Status> TargetDirectory::move_reserve_to_segment(SegmentId segment_id) {
  const Semaphore::Permit lock = co_await reserve_mutex_.acquire();
  RIDGE_CO_TRY(co_await check_presence());
  reserve_size_ = 0;
  const Status status = co_await get_file_system().rename(get_reserve_path(), get_segment_path(segment_id));
  co_return status.has_error_code(ErrorCode::kNotFound) ? Status() : status;
}

// The kernel may drop data after a failed write or sync and report success later, so only a recovery can tell
// what is durable.
void TargetDirectory::record_write_status(const Status& status) {
  if (status || status.has_error_code(ErrorCode::kNoSpace) || status.has_error_code(ErrorCode::kBusy) ||
      write_failure_)
    return;
  write_failure_ =
      make_error(ErrorCode::kIo, "the target in {} takes no writes until its disk works again: {}", path_,
                 status.error().message);
  spdlog::error("{}", write_failure_->message);
}

Task<Result<Bytes>> read_unaligned(DiskFile& file, uint64_t offset, uint64_t length) {
  const uint64_t start = round_down(offset, kDiskBlockSize);
  const uint64_t end = offset + length;
  RIDGE_CO_ASSIGN(const Bytes bytes, co_await file.read(start, round_up(end, kDiskBlockSize) - start));
  if (start + bytes.size() < end)
    co_return make_error(ErrorCode::kCorrupt, "the segment file ends before offset {}", end);
  co_return bytes.slice(offset - start, length);
}

}  // namespace ridge::storage
