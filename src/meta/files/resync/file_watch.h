#pragma once

#include <absl/container/node_hash_map.h>

#include "base/ids.h"
#include "runtime/synchronization.h"

namespace ridge {

// Wakes a request that waits for one file, when that file is edited or its resync job ends.
class FileWatch {
  struct Entry {
    uint64_t watch_count = 0;
    uint64_t change_count = 0;
    Condition changed;
  };

 public:
  // It must outlive its watches.
  class Registry {
   public:
    void notify_watches(InodeId inode_id) {
      if (entries_.empty()) return;
      const auto entry = entries_.find(inode_id);
      if (entry == entries_.end()) return;
      ++entry->second.change_count;
      entry->second.changed.notify_all();
    }

   private:
    friend class FileWatch;
    absl::node_hash_map<InodeId, Entry> entries_;
  };

  FileWatch(Registry& registry, InodeId inode_id)
      : registry_(registry), inode_id_(inode_id), entry_(registry.entries_[inode_id]) {
    ++entry_.watch_count;
  }
  FileWatch(const FileWatch&) = delete;
  ~FileWatch() {
    if (--entry_.watch_count == 0) registry_.entries_.erase(inode_id_);
  }

  // Returns false if the file has not changed between the construction and `deadline`.
  Task<bool> wait_for_change(TimePoint deadline) {
    co_return entry_.change_count != initial_change_count_ || co_await entry_.changed.wait_until(deadline);
  }

 private:
  Registry& registry_;
  InodeId inode_id_;
  Entry& entry_;
  uint64_t initial_change_count_ = entry_.change_count;
};

}  // namespace ridge
