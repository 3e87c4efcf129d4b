#pragma once

#include <cstdint>

#include "runtime/task_group.h"

namespace ridge {

// The kernel repeats a path lookup within this time after ESTALE, and then uses its result within this time.
inline constexpr Duration kRetryTime = 2s;

// Measures kRetryTime in ticks of the mount's thread. The kernel's retry makes no progress during a pause of
// the mount, so a pause of any length counts as one tick.
class RetryClock {
 public:
  using Tick = uint64_t;

  // Returns the tick at which a retry that begins now has ended.
  Tick begin_retry();
  bool has_reached(Tick tick) const { return tick_ >= tick; }

 private:
  Task<> count_ticks();

  Tick tick_ = 0;
  Tick end_tick_ = 0;  // Of the last retry. The clock stops there.
  TaskGroup tasks_;
};

}  // namespace ridge
