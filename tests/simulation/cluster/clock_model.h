#pragma once

#include <cstdint>
#include <set>

#include "base/units.h"

namespace ridge {

// A clock that always runs as fast as the fastest of a set of drifting clocks, and never slower than the
// scheduler. It bounds a duration that successive leaders add up, each by its own clock.
class FastestClockModel {
 public:
  // `scheduler_time` must not decrease between calls.
  void begin_drift(Duration scheduler_time, int64_t parts_per_million);
  void end_drift(Duration scheduler_time, int64_t parts_per_million);
  Duration get_time(Duration scheduler_time) const;

 private:
  void advance_base_time(Duration scheduler_time);

  std::multiset<int64_t> drifts_{0};  // In parts per million.
  Duration base_time_{};              // The time at `base_scheduler_time_`.
  Duration base_scheduler_time_{};
};

}  // namespace ridge
