#pragma once

#include "layout/cluster_map.h"
#include "meta/trash/trash_budget.h"
#include "replica/store.h"
#include "runtime/task_group.h"

namespace ridge {

// Watches the free space of a metadata node's directory. It keeps a reserve file there, which it removes when
// the disk is exhausted, so that files can still be deleted. A node has one, on thread 0.
class MetaDiskMonitor {
 public:
  MetaDiskMonitor(std::string directory, uint32_t thread_count);

  MetaDiskState get_state() const { return state_; }

 private:
  Task<> run();
  Task<Status> check_space();

  std::string directory_;
  uint32_t thread_count_;
  MetaDiskState state_ = MetaDiskState::kNormal;
  bool has_allocated_reserve_ = false;
  TaskGroup tasks_;
};

// Whenever the disk of `directory` is short of space, frees that of the store's erased keys. Never returns.
Task<> reclaim_store_space(KeyValueStore& store, std::string directory, uint32_t thread_count);

// Repeatedly sets one thread's `budget` from the free space on the disk of `directory`. Never returns.
Task<> update_trash_budget(std::string directory, uint32_t thread_count, TrashBudget& budget);

// Opening a store and a log needs free space. So each thread has a file in `thread_directory` that it shrinks
// only for that, and that no other program can therefore take while the node runs.
// Frees half of that file if the disk is exhausted.
Task<Status> release_start_reserve(std::string thread_directory);
// Returns once the file has its full size, which needs a disk that is not full.
Task<> refill_start_reserve(std::string thread_directory, uint32_t thread_count);

}  // namespace ridge
