#pragma once

#include <absl/container/flat_hash_set.h>

#include "runtime/file_system.h"
#include "runtime/real/disk_queue.h"
#include "runtime/real/huge_page_pool.h"
#include "runtime/real/thread_pool.h"
#include "runtime/task_group.h"

namespace ridge {

// Reads and writes go through a DiskQueue. Syncs and changes of metadata, which always block, run on
// `thread_pool`. For each device in use there are at most one thread for the former and two for the latter.
class RealFileSystem final : public FileSystem {
 public:
  RealFileSystem(ThreadPool& thread_pool, bool is_io_uring_enabled)
      : thread_pool_(thread_pool), disk_queue_(is_io_uring_enabled) {}

  Task<Result<std::unique_ptr<DiskFile>>> open(std::string path, DiskOpenOptions options) override;
  Task<Status> remove(std::string path) override;
  Task<Status> rename(std::string old_path, std::string new_path) override;
  Task<Status> sync_directory(std::string path) override;
  Task<Status> create_directories(std::string path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<DiskSpace> get_space(const std::string& path) override;
  Result<std::shared_ptr<DiskCounters>> map_disk_counters(const std::string& path) override;
  Buffer allocate_buffer(size_t size) override;

  // The event loop calls it at the end of each iteration.
  void submit_queued_operations() { disk_queue_.submit_queued_transfers(); }

 private:
  Task<> shrink_buffer_pool();

  ThreadPool& thread_pool_;
  DiskQueue disk_queue_;
  absl::flat_hash_set<uint64_t> device_ids_;
  std::shared_ptr<HugePagePool> buffer_pool_;  // Null until the first allocation.
  TaskGroup shrink_task_;
};

}  // namespace ridge
