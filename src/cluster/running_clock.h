#pragma once

#include <algorithm>

#include "runtime/task_group.h"

namespace ridge {

// Measures the time in which this process was able to run. A pause or a starvation of any length counts as at
// most one second, so a timeout on this clock does not blame a peer for it.
class RunningClock {
 public:
  RunningClock() { tasks_.spawn(count_ticks()); }

  Duration get_running_time() const {
    return counted_time_ + std::min(get_time() - last_tick_time_, kTickInterval);
  }

 private:
  static constexpr Duration kTickInterval = 1s;

  Task<> count_ticks() {
    for (;; counted_time_ += kTickInterval) {
      last_tick_time_ = get_time();
      co_await sleep_for(kTickInterval);
    }
  }

  Duration counted_time_{};
  TimePoint last_tick_time_;
  TaskGroup tasks_;
};

}  // namespace ridge
