#pragma once

#include "simulation/scheduler.h"

namespace ridge {

// The clocks of one simulated host. The monotonic clock has a random origin.
class SimulatedClock {
 public:
  explicit SimulatedClock(Scheduler& scheduler);

  TimePoint get_time() const;
  WallTime get_wall_time() const;
  // Returns a scheduler time at which get_time() has reached `time`.
  Duration to_scheduler_time(TimePoint time) const;

  // Makes the monotonic clock run fast (positive) or slow from now on.
  void set_drift(int64_t parts_per_million);
  void jump_wall_time(Duration offset) { wall_time_offset_ += offset; }

 private:
  Scheduler& scheduler_;
  // The monotonic clock showed `base_time_` at `base_scheduler_time_`.
  TimePoint base_time_;
  Duration base_scheduler_time_;
  int64_t rate_parts_per_million_;
  Duration wall_time_offset_{};
};

}  // namespace ridge
