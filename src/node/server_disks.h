#pragma once

#include <atomic>
#include <mutex>

#include "node/options.h"
#include "protocol/root_messages.h"

namespace ridge {

// The disks that the threads of one storage server have open. Thread-safe.
class ServerDisks {
 public:
  explicit ServerDisks(const StorageServerOptions& options) {
    for (const TargetOptions& target : options.targets) disks_.push_back({target.directory});
  }

  // Replaces the entry of `disk.directory`. A `disk_id` of zero means that the directory has no open disk.
  void set_disk(const TargetRegistration& disk) {
    const std::lock_guard lock(mutex_);
    for (TargetRegistration& entry : disks_) {
      if (entry.directory == disk.directory) entry = disk;
    }
  }

  // Returns RegisterTargetsRequest::server_disks.
  std::vector<TargetRegistration> list_disks() const {
    const std::lock_guard lock(mutex_);
    return disks_;
  }

  // Counts a disk whose first opening has failed. Returns false if that leaves none.
  bool record_failed_start() { return ++failed_start_count_ < list_disks().size(); }

  // Returns a number that no other opening of a disk has in this process.
  uint64_t allocate_opening_id() { return opening_count_++; }

 private:
  mutable std::mutex mutex_;
  std::vector<TargetRegistration> disks_;
  std::atomic<size_t> failed_start_count_ = 0;
  std::atomic<uint64_t> opening_count_ = 0;
};

}  // namespace ridge
