#include "runtime/real/real_file_system.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <climits>
#include <filesystem>

namespace ridge {
namespace {

// How long a change of a directory waits for a free descriptor. Some callers cannot repeat it.
constexpr Duration kDescriptorTimeout = 30s;
constexpr Duration kPoolShrinkInterval = 5s;

Error make_file_error(int error_number, std::string_view action, std::string_view path) {
  Error error = make_system_error(error_number, fmt::format("cannot {} {}", action, path));
  if (error_number == EMFILE || error_number == ENFILE) error.code = ErrorCode::kBusy;
  if (error_number == EDQUOT) error.code = ErrorCode::kNoSpace;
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

// Converts the return value of a system call that sets errno.
Status check_system_call(int64_t return_value, std::string_view action, std::string_view path) {
  if (return_value < 0) return make_file_error(errno, action, path);
  return {};
}

bool is_block_aligned(const Bytes& slice) {
  return (reinterpret_cast<uintptr_t>(slice.data()) | slice.size()) % kDiskBlockSize == 0;
}

struct OpenFile {
  UniqueDescriptor descriptor;
  std::string path;
  bool is_read_only = false;
  bool is_direct = false;
  UniqueDescriptor locked_directory;
};

class RealDiskFile final : public DiskFile {
 public:
  RealDiskFile(OpenFile file, bool is_locked, FileSystem& file_system, DirectoryQueues& queues)
      : file_(std::make_shared<const OpenFile>(std::move(file))),
        is_locked_(is_locked),
        file_system_(file_system),
        disk_queue_(queues.transfers),
        thread_pool_(queues.threads) {}

  // close() can wait for the disk. A lock must be free when this returns.
  ~RealDiskFile() override {
    if (!is_locked_) thread_pool_.run_detached([file = std::move(file_)]() mutable { file.reset(); });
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
      return check_system_call(TEMP_FAILURE_RETRY(::fdatasync(file->descriptor.get())), "sync", file->path);
    });
  }

  Task<Status> allocate(uint64_t size) override {
    return thread_pool_.run([file = file_, size]() -> Status {
      // The cost of fallocate() follows the length of its range, so that starts at the end of the file.
      const off_t end = ::lseek(file->descriptor.get(), 0, SEEK_END);
      const off_t length = static_cast<off_t>(size) - end;
      const int error_number = length <= 0 ? 0 : ::posix_fallocate(file->descriptor.get(), end, length);
      if (error_number != 0)
        return make_file_error(error_number, fmt::format("allocate {} bytes for", size), file->path);
      return {};
    });
  }

  Task<Status> truncate(uint64_t size) override {
    return thread_pool_.run([file = file_, size] {
      return check_system_call(
          TEMP_FAILURE_RETRY(::ftruncate(file->descriptor.get(), static_cast<off_t>(size))), "truncate",
          file->path);
    });
  }

  Result<uint64_t> get_size() override {
    struct stat status{};
    RIDGE_TRY(check_system_call(::fstat(file_->descriptor.get(), &status), "get the size of", file_->path));
    return static_cast<uint64_t>(status.st_size);
  }

  Result<std::pair<uint64_t, uint64_t>> get_identity() override {
    struct stat status{};
    RIDGE_TRY(check_system_call(::fstat(file_->descriptor.get(), &status), "get the inode of", file_->path));
    return std::pair<uint64_t, uint64_t>(status.st_dev, status.st_ino);
  }

 private:
  Task<Status> write_fully(uint64_t offset, ByteChain data, int flags) {
    if (file_->is_read_only) co_return make_transfer_error(-EROFS, "write", offset, data.size());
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
    return make_file_error(static_cast<int>(-result),
                           fmt::format("{} {} bytes at offset {} of", verb, length, offset), file_->path);
  }

  std::shared_ptr<const OpenFile> file_;
  bool is_locked_;
  FileSystem& file_system_;
  DiskQueue& disk_queue_;
  ThreadPool& thread_pool_;
};

Status lock_descriptor(const UniqueDescriptor& descriptor, const std::string& path) {
  if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return {};
  if (errno == EWOULDBLOCK)
    return make_error(ErrorCode::kWouldBlock, "{} is locked by another process", path);
  return make_file_error(errno, "lock", path);
}

// Returns nothing unless the kernel can resolve `path` without the disk. A target asks after each write, and
// a helper thread would cost it two wake-ups.
std::optional<std::pair<uint64_t, uint64_t>> find_cached_identity(const std::string& path) {
  const open_how options{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  const UniqueDescriptor file(
      static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, path.c_str(), &options, sizeof(options))));
  struct statx status{};
  if (!file.is_valid() ||
      ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return std::nullopt;
  return std::pair<uint64_t, uint64_t>(makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino);
}

Result<OpenFile> open_file(const std::string& path, DiskOpenOptions options) {
  UniqueDescriptor descriptor(
      ::open(path.c_str(),
             O_RDWR | O_CLOEXEC | (options.should_create ? O_CREAT : 0) | (options.is_exclusive ? O_EXCL : 0),
             0600));
  const bool is_read_only = !descriptor.is_valid() && errno == EROFS;
  if (is_read_only) {
    descriptor = UniqueDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!descriptor.is_valid() && options.should_create) return make_file_error(EROFS, "create", path);
  }
  RIDGE_TRY(check_system_call(descriptor.get(), "open", path));
  if (options.should_lock) RIDGE_TRY(lock_descriptor(descriptor, path));
  UniqueDescriptor directory;
  if (options.should_lock_directory) {
    const std::string directory_path = std::filesystem::path(path).parent_path();
    directory = UniqueDescriptor(::open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    RIDGE_TRY(check_system_call(directory.get(), "open directory", directory_path));
    RIDGE_TRY(lock_descriptor(directory, directory_path));
  }
  const bool is_direct = options.is_direct && ::fcntl(descriptor.get(), F_SETFL, O_DIRECT) == 0;
  // A read that updates the access time can wait for the file system's journal. Only the file's owner may set
  // this flag, so a failure is ignored.
  ::fcntl(descriptor.get(), F_SETFL, O_NOATIME | (is_direct ? O_DIRECT : 0));
  return OpenFile{std::move(descriptor), path, is_read_only, is_direct, std::move(directory)};
}

Status sync_directory_blocking(const std::string& path) {
  const UniqueDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RIDGE_TRY(check_system_call(directory.get(), "open directory", path));
  return check_system_call(TEMP_FAILURE_RETRY(::fsync(directory.get())), "sync directory", path);
}

Status create_directories_blocking(const std::filesystem::path& path) {
  std::error_code error;
  if (path.empty() || std::filesystem::is_directory(path, error)) return {};
  const std::filesystem::path parent = path.parent_path();
  RIDGE_TRY(create_directories_blocking(parent));
  if (::mkdir(path.c_str(), 0700) != 0) {
    const int error_number = errno;
    if (!std::filesystem::is_directory(path, error)) {
      return make_file_error(error_number, "create directory", path.string());
    }
  }
  return sync_directory_blocking(parent.empty() ? "." : parent.string());
}

Result<std::vector<std::string>> list_directory_blocking(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_file_error(error.value(), "list directory", path);
  std::ranges::sort(names);
  return names;
}

}  // namespace

DirectoryQueues& RealFileSystem::get_queues(const std::string& directory) {
  std::unique_ptr<DirectoryQueues>& queues = queues_[directory];
  if (!queues) queues.reset(new DirectoryQueues{{is_io_uring_enabled_, worker_limit_}});
  return *queues;
}

DirectoryQueues& RealFileSystem::get_parent_queues(const std::string& path) {
  return get_queues(std::filesystem::path(path).parent_path());
}

void RealFileSystem::submit_queued_operations() {
  for (const auto& [directory, queues] : queues_) queues->transfers.submit_queued_transfers();
}

Task<Result<std::unique_ptr<DiskFile>>> RealFileSystem::open(std::string path, DiskOpenOptions options) {
  DirectoryQueues& queues = get_parent_queues(path);
  const Duration timeout = options.should_create ? kDescriptorTimeout : Duration();
  RIDGE_CO_ASSIGN(OpenFile file, co_await run_with_descriptor(queues.threads, timeout, [path, options] {
                    return open_file(path, options);
                  }));
  co_return std::make_unique<RealDiskFile>(std::move(file), options.should_lock, *this, queues);
}

Task<Status> RealFileSystem::remove(std::string path) {
  return get_parent_queues(path).threads.run(
      [path] { return check_system_call(std::remove(path.c_str()), "remove", path); });
}

Task<Status> RealFileSystem::rename(std::string old_path, std::string new_path) {
  return get_parent_queues(new_path).threads.run(
      [old_path, new_path, action = fmt::format("rename {} to", old_path)] {
        return check_system_call(std::rename(old_path.c_str(), new_path.c_str()), action, new_path);
      });
}

Task<Status> RealFileSystem::sync_directory(std::string path) {
  return run_with_descriptor(get_queues(path).threads, kDescriptorTimeout,
                             [path] { return sync_directory_blocking(path); });
}

Task<Status> RealFileSystem::create_directories(std::string path) {
  return run_with_descriptor(get_queues(path).threads, kDescriptorTimeout,
                             [path] { return create_directories_blocking(path); });
}

Task<Result<std::vector<std::string>>> RealFileSystem::list_directory(std::string path) {
  return get_queues(path).threads.run([path] { return list_directory_blocking(path); });
}

Task<Result<std::pair<uint64_t, uint64_t>>> RealFileSystem::get_identity(std::string directory,
                                                                         std::string name) {
  const std::string path = directory + "/" + name;
  if (const auto identity = find_cached_identity(path)) co_return *identity;
  auto read_identity = [path]() -> Result<std::pair<uint64_t, uint64_t>> {
    struct stat status{};
    RIDGE_TRY(check_system_call(::stat(path.c_str(), &status), "get the inode of", path));
    return std::pair<uint64_t, uint64_t>(status.st_dev, status.st_ino);
  };
  co_return co_await get_queues(directory).threads.run(std::move(read_identity));
}

Task<Result<std::string>> RealFileSystem::find_mount_point(std::string directory) {
  return get_queues(directory).threads.run([directory]() -> Result<std::string> {
    std::error_code error;
    std::filesystem::path path = std::filesystem::canonical(directory, error);
    if (error) return make_system_error(error.value(), "cannot resolve " + directory);
    for (; path.has_relative_path(); path = path.parent_path()) {
      struct statx status{};
      RIDGE_TRY(check_system_call(::statx(AT_FDCWD, path.c_str(), 0, 0, &status), "get the mount of",
                                  path.native()));
      if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) break;
    }
    return path.string();
  });
}

Task<Result<DiskSpace>> RealFileSystem::query_space(std::string directory) {
  return get_queues(directory).threads.run([directory]() -> Result<DiskSpace> {
    struct statvfs status{};
    RIDGE_TRY(check_system_call(::statvfs(directory.c_str(), &status), "get the free space of", directory));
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
