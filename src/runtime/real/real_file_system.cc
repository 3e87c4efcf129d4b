#include "runtime/real/real_file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <climits>
#include <filesystem>

namespace ridge {
namespace {

// How long a change of a directory waits for a free descriptor. Some callers cannot repeat it.
constexpr Duration kDescriptorTimeout = 30s;
constexpr Duration kPoolShrinkInterval = 5s;
// Each opening of a disk that hangs keeps a thread of its path. That must leave one for the next disk.
constexpr size_t kMaxLockThreadCount = 64;

// For an operation on an open file. Devices and file systems report their failures with many numbers, such as
// ENODATA for a medium error, which must not become the codes of other conditions.
Error make_disk_error(int error_number, std::string_view action, std::string_view path) {
  Error error = make_system_error(error_number, fmt::format("cannot {} {}", action, path));
  error.code = error_number == ENOSPC || error_number == EDQUOT ? ErrorCode::kNoSpace : ErrorCode::kIo;
  return error;
}

// For an operation that resolves a path.
Error make_path_error(int error_number, std::string_view action, std::string_view path) {
  Error error = make_disk_error(error_number, action, path);
  for (const int number : {ENOENT, EEXIST, EACCES, EPERM, ENOTDIR, EISDIR, ENOTEMPTY, ELOOP, ENAMETOOLONG}) {
    if (error_number == number) error.code = make_system_error(number, "").code;
  }
  if (error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM)
    error.code = ErrorCode::kBusy;
  return error;
}

// Runs `function` on `threads`, and again for up to `timeout` while it lacks a descriptor.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_with_descriptor(ThreadPool& threads, Duration timeout,
                                                          Function function) {
  const TimePoint deadline = get_time() + timeout;
  for (Backoff backoff(10ms, 200ms);; co_await backoff.wait()) {
    auto result = co_await threads.run(function);
    if (!result.has_error_code(ErrorCode::kBusy) || get_time() >= deadline) co_return result;
  }
}

// These convert the return value of a system call that sets errno.
Status check_disk_call(int64_t return_value, std::string_view action, std::string_view path) {
  if (return_value < 0) return make_disk_error(errno, action, path);
  return {};
}

Status check_path_call(int64_t return_value, std::string_view action, std::string_view path) {
  if (return_value < 0) return make_path_error(errno, action, path);
  return {};
}

// The first number includes the mount. A descriptor keeps the options of its mount, such as read-only, so a
// directory whose path leads to another mount must be opened again.
Result<std::pair<uint64_t, uint64_t>> read_identity(int descriptor, const char* name, int flags,
                                                    std::string_view path) {
  struct statx status{};
  RIDGE_TRY(
      check_path_call(TEMP_FAILURE_RETRY(::statx(descriptor, name, flags, STATX_INO | STATX_MNT_ID, &status)),
                      "get the inode of", path));
  return std::pair<uint64_t, uint64_t>(
      makedev(status.stx_dev_major, status.stx_dev_minor) ^ status.stx_mnt_id << 32, status.stx_ino);
}

// It does not wait for the disk.
Result<std::pair<uint64_t, uint64_t>> read_identity(const UniqueDescriptor& descriptor,
                                                    std::string_view path) {
  return read_identity(descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, path);
}

bool is_block_aligned(const Bytes& slice) {
  return (reinterpret_cast<uintptr_t>(slice.data()) | slice.size()) % kDiskBlockSize == 0;
}

struct OpenFile {
  UniqueDescriptor descriptor;
  std::string path;
  int write_error_number = 0;  // Why it is open only for reading.
  bool is_direct = false;
  std::shared_ptr<const UniqueDescriptor> locked_directory;
  std::pair<uint64_t, uint64_t> directory_identity;  // Of `locked_directory`.
};

class RealDiskFile final : public DiskFile {
 public:
  // `locked_directories` is empty unless `file` has a locked directory.
  RealDiskFile(OpenFile file, bool is_locked, FileSystem& file_system, DirectoryQueues& queues,
               std::weak_ptr<LockedDirectoryMap> locked_directories = {})
      : file_(std::make_shared<const OpenFile>(std::move(file))),
        is_locked_(is_locked),
        file_system_(file_system),
        disk_queue_(queues.transfers),
        thread_pool_(queues.threads),
        locked_directories_(std::move(locked_directories)) {}

  // A lock must be free when this returns. close() can wait for the disk, above all after a lazy unmount.
  ~RealDiskFile() override {
    if (const std::shared_ptr<LockedDirectoryMap> directories = locked_directories_.lock()) {
      ::flock(file_->descriptor.get(), LOCK_UN);
      ::flock(file_->locked_directory->get(), LOCK_UN);
      directories->erase(std::filesystem::path(file_->path).parent_path().string());
    } else if (is_locked_) {
      return;  // A locked file may outlive its file system, and so `thread_pool_`.
    }
    thread_pool_.run_detached([file = std::move(file_)]() mutable { file.reset(); });
  }

  Task<Result<Bytes>> read(uint64_t offset, size_t length) override {
    const Buffer buffer = file_->is_direct ? file_system_.allocate_buffer(length) : Buffer(length);
    size_t total_length = 0;
    while (total_length < length) {
      const int64_t result =
          co_await transfer(false, offset + total_length, buffer.share(total_length, length - total_length));
      if (result < 0) co_return make_transfer_error(result, "read", offset, length);
      total_length += result;
      if (result == 0 || (file_->is_direct && result % kDiskBlockSize != 0)) break;
    }
    co_return buffer.share(0, total_length);
  }

  Task<Status> write(uint64_t offset, ByteChain data) override {
    return write_fully(offset, std::move(data), 0);
  }

  Task<Status> write_durably(uint64_t offset, ByteChain data) override {
    // Only a direct write through io_uring waits for its sync without holding the thread that reads need.
    if (file_->is_direct && disk_queue_.uses_io_uring())
      return write_fully(offset, std::move(data), RWF_DSYNC);
    return DiskFile::write_durably(offset, std::move(data));
  }

  Task<Status> sync() override {
    return thread_pool_.run([file = file_] {
      return check_disk_call(TEMP_FAILURE_RETRY(::fdatasync(file->descriptor.get())), "sync", file->path);
    });
  }

  Task<Status> allocate(uint64_t size) override {
    return thread_pool_.run([file = file_, size]() -> Status {
      // The cost of fallocate() follows the length of its range, so that starts at the end of the file.
      const off_t end = ::lseek(file->descriptor.get(), 0, SEEK_END);
      const off_t length = static_cast<off_t>(size) - end;
      int error_number = length <= 0 ? 0 : EINTR;
      while (error_number == EINTR) error_number = ::posix_fallocate(file->descriptor.get(), end, length);
      if (error_number != 0)
        return make_disk_error(error_number, fmt::format("allocate {} bytes for", size), file->path);
      return {};
    });
  }

  Task<Status> truncate(uint64_t size) override {
    return thread_pool_.run([file = file_, size] {
      return check_disk_call(
          TEMP_FAILURE_RETRY(::ftruncate(file->descriptor.get(), static_cast<off_t>(size))), "truncate",
          file->path);
    });
  }

  Result<uint64_t> get_size() override {
    struct stat status{};
    RIDGE_TRY(check_disk_call(TEMP_FAILURE_RETRY(::fstat(file_->descriptor.get(), &status)),
                              "get the size of", file_->path));
    return static_cast<uint64_t>(status.st_size);
  }

  Result<std::pair<uint64_t, uint64_t>> get_identity() override {
    return read_identity(file_->descriptor, file_->path);
  }

 private:
  Task<Status> write_fully(uint64_t offset, ByteChain data, int flags) {
    if (file_->write_error_number != 0)
      co_return make_transfer_error(-file_->write_error_number, "write", offset, data.size());
    if (data.get_slices().size() > IOV_MAX ||
        (file_->is_direct && !std::ranges::all_of(data.get_slices(), is_block_aligned))) {
      const Buffer buffer = file_system_.allocate_buffer(data.size());
      data.copy_to(buffer.data());
      data = buffer.share();
    }
    while (!data.empty()) {
      const int64_t result = co_await transfer(true, offset, data, flags);
      if (result <= 0)
        co_return make_transfer_error(result == 0 ? -EIO : result, "write", offset, data.size());
      offset += result;
      data = data.slice(result, data.size() - result);
    }
    co_return {};
  }

  Task<int64_t> transfer(bool is_write, uint64_t offset, ByteChain memory, int flags = 0) {
    return disk_queue_.execute({{file_, &file_->descriptor}, is_write, offset, std::move(memory), flags});
  }

  Error make_transfer_error(int64_t result, std::string_view verb, uint64_t offset, size_t length) const {
    return make_disk_error(static_cast<int>(-result),
                           fmt::format("{} {} bytes at offset {} of", verb, length, offset), file_->path);
  }

  std::shared_ptr<const OpenFile> file_;
  bool is_locked_;
  FileSystem& file_system_;
  DiskQueue& disk_queue_;
  ThreadPool& thread_pool_;
  std::weak_ptr<LockedDirectoryMap> locked_directories_;
};

Status lock_descriptor(const UniqueDescriptor& descriptor, const std::string& path) {
  if (TEMP_FAILURE_RETRY(::flock(descriptor.get(), LOCK_EX | LOCK_NB)) == 0) return {};
  if (errno == EWOULDBLOCK)
    return make_error(ErrorCode::kWouldBlock, "{} is locked by another process", path);
  return make_disk_error(errno, "lock", path);
}

// Returns nothing unless the kernel can resolve `path` without the disk. A target asks after each write, and
// a helper thread would cost it two wake-ups.
std::optional<std::pair<uint64_t, uint64_t>> find_cached_identity(const std::string& path) {
  const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  const UniqueDescriptor file(
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof(options))));
  if (!file.is_valid()) return std::nullopt;
  const auto identity = read_identity(file, path);
  return identity ? std::optional(*identity) : std::nullopt;
}

FileLocation make_location(const std::string& path) { return {.path = path, .name = path}; }

UniqueDescriptor open_descriptor(const FileLocation& location, int flags) {
  return UniqueDescriptor(static_cast<int>(TEMP_FAILURE_RETRY(
      ::openat(location.get_directory_descriptor(), location.name.c_str(), flags | O_CLOEXEC, 0600))));
}

Result<UniqueDescriptor> open_directory(const FileLocation& location) {
  UniqueDescriptor directory = open_descriptor(location, O_RDONLY | O_DIRECTORY);
  RIDGE_TRY(check_path_call(directory.get(), "open directory", location.path));
  return directory;
}

Result<OpenFile> open_file(FileLocation location, DiskOpenOptions options) {
  OpenFile file{.path = location.path};
  if (options.should_lock_directory) {
    const std::filesystem::path path = location.path;
    RIDGE_ASSIGN(UniqueDescriptor directory, open_directory(make_location(path.parent_path())));
    RIDGE_TRY(lock_descriptor(directory, path.parent_path()));
    RIDGE_ASSIGN(file.directory_identity, read_identity(directory, path.parent_path().native()));
    location.directory = file.locked_directory =
        std::make_shared<const UniqueDescriptor>(std::move(directory));
    location.name = path.filename();
  }
  file.descriptor = open_descriptor(
      location, O_RDWR | (options.should_create ? O_CREAT : 0) | (options.is_exclusive ? O_EXCL : 0));
  // EPERM is the error of an immutable file.
  if (!file.descriptor.is_valid() && (errno == EROFS || errno == EPERM)) {
    file.write_error_number = errno;
    file.descriptor = open_descriptor(location, O_RDONLY);
    if (!file.descriptor.is_valid() && options.should_create)
      return make_path_error(file.write_error_number, "create", file.path);
  }
  RIDGE_TRY(check_path_call(file.descriptor.get(), "open", file.path));
  if (options.should_lock) RIDGE_TRY(lock_descriptor(file.descriptor, file.path));
  file.is_direct = options.is_direct && ::fcntl(file.descriptor.get(), F_SETFL, O_DIRECT) == 0;
  // A read that updates the access time can wait for the file system's journal. Only the file's owner may set
  // this flag, so a failure is ignored.
  ::fcntl(file.descriptor.get(), F_SETFL, O_NOATIME | (file.is_direct ? O_DIRECT : 0));
  return file;
}

Status remove_blocking(const FileLocation& location) {
  const auto unlink_name = [&](int flags) {
    return TEMP_FAILURE_RETRY(::unlinkat(location.get_directory_descriptor(), location.name.c_str(), flags));
  };
  if (unlink_name(0) == 0) return {};
  return check_path_call(errno == EISDIR ? unlink_name(AT_REMOVEDIR) : -1, "remove", location.path);
}

Status sync_directory_blocking(const FileLocation& location) {
  RIDGE_ASSIGN(const UniqueDescriptor directory, open_directory(location));
  return check_disk_call(TEMP_FAILURE_RETRY(::fsync(directory.get())), "sync directory", location.path);
}

Status create_directories_blocking(const std::filesystem::path& path) {
  std::error_code error;
  if (path.empty() || std::filesystem::is_directory(path, error)) return {};
  const std::filesystem::path parent = path.parent_path();
  RIDGE_TRY(create_directories_blocking(parent));
  if (TEMP_FAILURE_RETRY(::mkdir(path.c_str(), 0700)) != 0) {
    const int error_number = errno;
    if (!std::filesystem::is_directory(path, error)) {
      return make_path_error(error_number, "create directory", path.string());
    }
  }
  return sync_directory_blocking(make_location(parent.empty() ? "." : parent.string()));
}

Result<std::vector<std::string>> list_directory_blocking(const FileLocation& location) {
  RIDGE_ASSIGN(const UniqueDescriptor directory, open_directory(location));
  std::vector<std::string> names;
  alignas(dirent64) std::array<char, 32 * kKiB> buffer;
  while (const ssize_t size =
             TEMP_FAILURE_RETRY(::getdents64(directory.get(), buffer.data(), buffer.size()))) {
    RIDGE_TRY(check_path_call(size, "list directory", location.path));
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
      offset += entry->d_reclen;
    }
  }
  std::ranges::sort(names);
  return names;
}

std::string remove_trailing_slashes(const std::string& path) {
  return (std::filesystem::path(path) / "name").parent_path();
}

}  // namespace

int FileLocation::get_directory_descriptor() const { return directory ? directory->get() : AT_FDCWD; }

DirectoryQueues& RealFileSystem::get_queues(const std::string& key) {
  std::unique_ptr<DirectoryQueues>& queues = queues_[key];
  if (!queues) queues.reset(new DirectoryQueues{{is_io_uring_enabled_, worker_limit_}});
  return *queues;
}

FileLocation RealFileSystem::locate_directory(const std::string& path) {
  const auto entry = locked_directories_->find(path.ends_with('/') ? remove_trailing_slashes(path) : path);
  if (entry != locked_directories_->end()) return entry->second;
  return {.path = path, .name = path, .queues = &get_queues(path)};
}

FileLocation RealFileSystem::locate_file(const std::string& path) {
  FileLocation location = locate_directory(std::filesystem::path(path).parent_path());
  location.path = path;
  location.name = location.directory ? std::filesystem::path(path).filename().string() : path;
  return location;
}

void RealFileSystem::submit_queued_operations() {
  for (const auto& [key, queues] : queues_) queues->transfers.submit_queued_transfers();
}

Task<Result<std::unique_ptr<DiskFile>>> RealFileSystem::open(std::string path, DiskOpenOptions options) {
  const FileLocation location = locate_file(path);
  DirectoryQueues* queues = location.queues;
  if (options.should_lock_directory && !location.directory)
    queues->threads.raise_max_thread_count(kMaxLockThreadCount);
  const Duration timeout = options.should_create ? kDescriptorTimeout : Duration();
  RIDGE_CO_ASSIGN(OpenFile file, co_await run_with_descriptor(queues->threads, timeout, [location, options] {
                    return open_file(location, options);
                  }));
  if (!file.locked_directory)
    co_return std::make_unique<RealDiskFile>(std::move(file), options.should_lock, *this, *queues);
  const std::string directory = std::filesystem::path(path).parent_path();
  queues =
      &get_queues(fmt::format("inode {}:{}", file.directory_identity.first, file.directory_identity.second));
  if (!locked_directories_
           ->try_emplace(directory, FileLocation{directory, ".", file.locked_directory, queues})
           .second)
    co_return make_error(ErrorCode::kWouldBlock, "the former directory at {} is still locked", directory);
  co_return std::make_unique<RealDiskFile>(std::move(file), true, *this, *queues, locked_directories_);
}

Task<Status> RealFileSystem::remove(std::string path) {
  const FileLocation location = locate_file(path);
  return location.queues->threads.run([location] { return remove_blocking(location); });
}

Task<Status> RealFileSystem::rename(std::string old_path, std::string new_path) {
  const FileLocation source = locate_file(old_path);
  const FileLocation destination = locate_file(new_path);
  return destination.queues->threads.run(
      [source, destination, action = fmt::format("rename {} to", old_path)] {
        return check_path_call(
            TEMP_FAILURE_RETRY(::renameat(source.get_directory_descriptor(), source.name.c_str(),
                                          destination.get_directory_descriptor(), destination.name.c_str())),
            action, destination.path);
      });
}

Task<Status> RealFileSystem::sync_directory(std::string path) {
  const FileLocation location = locate_directory(path);
  return run_with_descriptor(location.queues->threads, kDescriptorTimeout,
                             [location] { return sync_directory_blocking(location); });
}

Task<Status> RealFileSystem::create_directories(std::string path) {
  return run_with_descriptor(locate_directory(path).queues->threads, kDescriptorTimeout,
                             [path] { return create_directories_blocking(path); });
}

Task<Result<std::vector<std::string>>> RealFileSystem::list_directory(std::string path) {
  const FileLocation location = locate_directory(path);
  return location.queues->threads.run([location] { return list_directory_blocking(location); });
}

Task<Result<std::pair<uint64_t, uint64_t>>> RealFileSystem::get_identity(std::string directory,
                                                                         std::string name) {
  const std::string path = directory + "/" + name;
  if (const auto identity = find_cached_identity(path)) co_return *identity;
  auto read_path_identity = [path] { return read_identity(AT_FDCWD, path.c_str(), 0, path); };
  ThreadPool& threads = locate_directory(directory).queues->threads;
  co_return co_await threads.run(std::move(read_path_identity));
}

Task<Result<std::string>> RealFileSystem::find_mount_point(std::string directory) {
  return locate_directory(directory).queues->threads.run([directory]() -> Result<std::string> {
    std::error_code error;
    std::filesystem::path path = std::filesystem::canonical(directory, error);
    if (error) return make_path_error(error.value(), "resolve", directory);
    for (; path.has_relative_path(); path = path.parent_path()) {
      struct statx status{};
      RIDGE_TRY(check_path_call(TEMP_FAILURE_RETRY(::statx(AT_FDCWD, path.c_str(), 0, 0, &status)),
                                "get the mount of", path.native()));
      if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) break;
    }
    return path.string();
  });
}

Task<Result<DiskSpace>> RealFileSystem::query_space(std::string directory) {
  const FileLocation location = locate_directory(directory);
  return location.queues->threads.run([location]() -> Result<DiskSpace> {
    struct statvfs status{};
    RIDGE_TRY(
        check_path_call(TEMP_FAILURE_RETRY(location.directory ? ::fstatvfs(location.directory->get(), &status)
                                                              : ::statvfs(location.path.c_str(), &status)),
                        "get the free space of", location.path));
    return DiskSpace{.total_bytes = status.f_blocks * status.f_frsize,
                     .available_bytes = status.f_bavail * status.f_frsize};
  });
}

Buffer RealFileSystem::allocate_buffer(size_t size) {
  if (!buffer_pool_) buffer_pool_ = std::make_shared<HugePagePool>();
  Buffer buffer = buffer_pool_->allocate_buffer(size);
  if (shrink_task_.size() == 0) shrink_task_.spawn(shrink_buffer_pool());
  return buffer;
}

Task<> RealFileSystem::shrink_buffer_pool() {
  do {
    co_await sleep_for(kPoolShrinkInterval);
    buffer_pool_->release_unused_pages();
  } while (buffer_pool_->get_resident_size() > HugePagePool::kHugePageSize);
}

}  // namespace ridge
