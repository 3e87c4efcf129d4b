#include "simulation/cluster/clock_model.h"

namespace ridge {

void FastestClockModel::begin_drift(Duration scheduler_time, int64_t parts_per_million) {
  advance_base_time(scheduler_time);
  drifts_.insert(parts_per_million);
}

void FastestClockModel::end_drift(Duration scheduler_time, int64_t parts_per_million) {
  advance_base_time(scheduler_time);
  drifts_.erase(drifts_.find(parts_per_million));
}

Duration FastestClockModel::get_time(Duration scheduler_time) const {
  const Duration elapsed_time = scheduler_time - base_scheduler_time_;
  return base_time_ + elapsed_time + elapsed_time / 1'000'000 * *drifts_.rbegin();
}

void FastestClockModel::advance_base_time(Duration scheduler_time) {
  base_time_ = get_time(scheduler_time);
  base_scheduler_time_ = scheduler_time;
}

}  // namespace ridge
