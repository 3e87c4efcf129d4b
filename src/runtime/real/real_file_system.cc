#include "runtime/real/real_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <climits>
#include <filesystem>

namespace ridge {
namespace {

constexpr size_t kSyncThreadsPerDevice = 2;
constexpr Duration kPoolShrinkInterval = 5s;

Error make_file_error(int error_number, std::string_view action, std::string_view path) {
  return make_system_error(error_number, fmt::format("cannot {} {}", action, path));
}

// Converts the return value of a system call that sets errno.
Status check_system_call(int return_value, std::string_view action, std::string_view path) {
  if (return_value < 0) return make_file_error(errno, action, path);
  return {};
}

bool is_block_aligned(const Bytes& slice) {
  return (reinterpret_cast<uintptr_t>(slice.data()) | slice.size()) % kDiskBlockSize == 0;
}

struct OpenFile {
  UniqueDescriptor descriptor;
  std::string path;
  uint64_t device_id = 0;
  bool is_direct = false;
};

class RealDiskFile final : public DiskFile {
 public:
  RealDiskFile(OpenFile file, FileSystem& file_system, DiskQueue& disk_queue, ThreadPool& thread_pool)
      : file_(std::make_shared<const OpenFile>(std::move(file))),
        file_system_(file_system),
        disk_queue_(disk_queue),
        thread_pool_(thread_pool) {}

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
      return check_system_call(::fdatasync(file->descriptor.get()), "sync", file->path);
    });
  }

  Task<Status> allocate(uint64_t size) override {
    return thread_pool_.run([file = file_, size]() -> Status {
      const int error_number =
          size == 0 ? 0 : ::posix_fallocate(file->descriptor.get(), 0, static_cast<off_t>(size));
      if (error_number != 0)
        return make_file_error(error_number, fmt::format("allocate {} bytes for", size), file->path);
      return {};
    });
  }

  Task<Status> truncate(uint64_t size) override {
    return thread_pool_.run([file = file_, size] {
      return check_system_call(::ftruncate(file->descriptor.get(), static_cast<off_t>(size)), "truncate",
                               file->path);
    });
  }

  Result<uint64_t> get_size() override {
    struct stat status{};
    RIDGE_TRY(check_system_call(::fstat(file_->descriptor.get(), &status), "get the size of", file_->path));
    return static_cast<uint64_t>(status.st_size);
  }

 private:
  Task<Status> write_fully(uint64_t offset, ByteChain data, int flags) {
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
  FileSystem& file_system_;
  DiskQueue& disk_queue_;
  ThreadPool& thread_pool_;
};

Result<OpenFile> open_file(const std::string& path, DiskOpenOptions options) {
  UniqueDescriptor descriptor(
      ::open(path.c_str(), O_RDWR | O_CLOEXEC | (options.should_create ? O_CREAT : 0), 0600));
  RIDGE_TRY(check_system_call(descriptor.get(), "open", path));
  if (options.should_lock && ::flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK)
      return make_error(ErrorCode::kWouldBlock, "{} is locked by another process", path);
    return make_file_error(errno, "lock", path);
  }
  struct stat status{};
  RIDGE_TRY(check_system_call(::fstat(descriptor.get(), &status), "get the status of", path));
  const bool is_direct = options.is_direct && ::fcntl(descriptor.get(), F_SETFL, O_DIRECT) == 0;
  return OpenFile{std::move(descriptor), path, status.st_dev, is_direct};
}

Status sync_directory_blocking(const std::string& path) {
  const UniqueDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RIDGE_TRY(check_system_call(directory.get(), "open directory", path));
  return check_system_call(::fsync(directory.get()), "sync directory", path);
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

}  // namespace

Task<Result<std::unique_ptr<DiskFile>>> RealFileSystem::open(std::string path, DiskOpenOptions options) {
  RIDGE_CO_ASSIGN(OpenFile file,
                  co_await thread_pool_.run([path, options] { return open_file(path, options); }));
  if (device_ids_.insert(file.device_id).second) {
    disk_queue_.raise_max_thread_count(device_ids_.size());
    thread_pool_.raise_max_thread_count(device_ids_.size() * kSyncThreadsPerDevice);
  }
  co_return std::make_unique<RealDiskFile>(std::move(file), *this, disk_queue_, thread_pool_);
}

Task<Status> RealFileSystem::remove(std::string path) {
  return thread_pool_.run([path] { return check_system_call(std::remove(path.c_str()), "remove", path); });
}

Task<Status> RealFileSystem::rename(std::string old_path, std::string new_path) {
  return thread_pool_.run([old_path, new_path, action = fmt::format("rename {} to", old_path)] {
    return check_system_call(std::rename(old_path.c_str(), new_path.c_str()), action, new_path);
  });
}

Task<Status> RealFileSystem::sync_directory(std::string path) {
  return thread_pool_.run([path] { return sync_directory_blocking(path); });
}

Task<Status> RealFileSystem::create_directories(std::string path) {
  return thread_pool_.run([path] { return create_directories_blocking(path); });
}

Result<std::vector<std::string>> RealFileSystem::list_directory(const std::string& path) {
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

Result<DiskSpace> RealFileSystem::get_space(const std::string& path) {
  struct statvfs status{};
  RIDGE_TRY(check_system_call(::statvfs(path.c_str(), &status), "get the free space of", path));
  return DiskSpace{.total_bytes = status.f_blocks * status.f_frsize,
                   .available_bytes = status.f_bavail * status.f_frsize};
}

Result<std::shared_ptr<DiskCounters>> RealFileSystem::map_disk_counters(const std::string& path) {
  constexpr size_t kSize = sizeof(DiskCounters);
  struct stat status{};
  RIDGE_TRY(check_system_call(::stat(path.c_str(), &status), "get the status of", path));
  const std::string name = fmt::format("/ridge-disk-window-{}-{:x}", ::geteuid(), status.st_dev);
  const UniqueDescriptor object(::shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  RIDGE_TRY(check_system_call(object.get(), "open shared memory", name));
  RIDGE_TRY(check_system_call(::fstat(object.get(), &status), "get the status of shared memory", name));
  // Another owner could truncate the object, and an access would then raise SIGBUS.
  if (status.st_uid != ::geteuid())
    return make_error(ErrorCode::kPermissionDenied, "shared memory {} belongs to uid {}", name,
                      status.st_uid);
  if (const int error_number = ::posix_fallocate(object.get(), 0, kSize); error_number != 0)
    return make_file_error(error_number, "allocate shared memory", name);
  void* const memory = ::mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, object.get(), 0);
  if (memory == MAP_FAILED) return make_file_error(errno, "map shared memory", name);
  return std::shared_ptr<DiskCounters>(static_cast<DiskCounters*>(memory),
                                       [](DiskCounters* counters) { ::munmap(counters, kSize); });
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
