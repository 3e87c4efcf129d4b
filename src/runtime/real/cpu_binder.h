#pragma once

#include "runtime/task_group.h"

namespace ridge {

// Binds the calling thread to its present CPU for a while. On an overloaded host the scheduler otherwise
// moves a thread to the CPU of whichever thread wakes it, so that it always starts with empty caches
// (journal/640-cpu-of-a-mounted-burst.md). Threads that start meanwhile get the original CPU set.
class CpuBinder {
 public:
  static constexpr Duration kBoundTime = 2s;
  // The scheduler can balance the CPUs in this time.
  static constexpr Duration kUnboundTime = 10ms;

  // Binds the thread for kBoundTime, unless the last binding has ended less than kUnboundTime ago.
  void bind_thread();

 private:
  TaskGroup binding_;
};

}  // namespace ridge
