#pragma once

#include <absl/container/flat_hash_map.h>

#include "runtime/file_system.h"
#include "runtime/real/disk_queue.h"
#include "runtime/real/huge_page_pool.h"
#include "runtime/real/thread_pool.h"
#include "runtime/real/unique_descriptor.h"
#include "runtime/task_group.h"

namespace ridge {

// The queues for the files of one directory. Reads and writes go through `transfers`. Syncs and changes of
// metadata, which always block, run on `threads`.
struct DirectoryQueues {
  DiskQueue transfers;
  ThreadPool threads{2};
};

// The arguments with which a system call such as openat() reaches a file.
struct FileLocation {
  int get_directory_descriptor() const;

  std::string path;  // For messages.
  std::string name;  // Relative to `directory`, or to the working directory if that is null.
  std::shared_ptr<const UniqueDescriptor> directory;
  DirectoryQueues* queues = nullptr;
};

// By path, without a trailing slash.
using LockedDirectoryMap = absl::flat_hash_map<std::string, FileLocation>;

// Each directory has its own queues and threads, so a disk that hangs delays only its own directories.
//
// While a directory is locked (DiskOpenOptions::should_lock_directory), its path and the paths of its entries
// refer to that directory, even if it is renamed, unmounted or covered. So no operation reaches another disk.
// Only get_identity() and find_mount_point() still resolve the path, which lets the owner detect the change.
class RealFileSystem final : public FileSystem {
 public:
  explicit RealFileSystem(bool is_io_uring_enabled) : is_io_uring_enabled_(is_io_uring_enabled) {}

  Task<Result<std::unique_ptr<DiskFile>>> open(std::string path, DiskOpenOptions options) override;
  Task<Status> remove(std::string path) override;
  Task<Status> rename(std::string old_path, std::string new_path) override;
  Task<Status> sync_directory(std::string path) override;
  Task<Status> create_directories(std::string path) override;
  Task<Result<std::vector<std::string>>> list_directory(std::string path) override;
  Task<Result<std::pair<uint64_t, uint64_t>>> get_identity(std::string directory, std::string name) override;
  Task<Result<DiskSpace>> query_space(std::string directory) override;
  Task<Result<std::string>> find_mount_point(std::string directory) override;
  Buffer allocate_buffer(size_t size) override;

  // The event loop calls it at the end of each iteration.
  void submit_queued_operations();

 private:
  DirectoryQueues& get_queues(const std::string& key);
  FileLocation locate_directory(const std::string& path);
  FileLocation locate_file(const std::string& path);
  Task<> shrink_buffer_pool();

  bool is_io_uring_enabled_;
  KernelWorkerLimit worker_limit_;
  // By path. Those of a locked directory are by its identity, so a disk does not wait for its
  // predecessor.
  absl::flat_hash_map<std::string, std::unique_ptr<DirectoryQueues>> queues_;
  std::shared_ptr<LockedDirectoryMap> locked_directories_ = std::make_shared<LockedDirectoryMap>();
  std::shared_ptr<HugePagePool> buffer_pool_;  // Null until the first allocation.
  TaskGroup shrink_task_;
};

}  // namespace ridge
