#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/real/thread_pool.h"

namespace ridge {

// Implements run_bulk_work() for one event loop. A thread switch costs more than it gains while the loop has
// time to spare, so work leaves the loop only while it takes much of a core
// (journal/192-bulk-work-threads.md).
class BulkWorkPool {
 public:
  BulkWorkPool();

  Task<> run(absl::FunctionRef<void()> function);

 private:
  bool should_offload();

  ThreadPool threads_;
  TimePoint window_start_time_;
  Duration window_cpu_time_{};  // Of the functions that ended since `window_start_time_`.
  bool was_last_window_busy_ = false;
};

}  // namespace ridge
