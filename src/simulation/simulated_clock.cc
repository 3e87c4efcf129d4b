#include "simulation/simulated_clock.h"

namespace ridge {
namespace {

constexpr int64_t kMillion = 1'000'000;
constexpr WallTime kInitialWallTime{std::chrono::sys_days{2030y / 1 / 1}};

Duration scale_duration(Duration duration, int64_t numerator, int64_t denominator) {
  if (numerator == denominator) return duration;
  return duration / denominator * numerator + duration % denominator * numerator / denominator;
}

}  // namespace

SimulatedClock::SimulatedClock(Scheduler& scheduler)
    : scheduler_(scheduler),
      base_time_(scheduler.draw_latency({1h, 1000h})),
      base_scheduler_time_(scheduler.get_time()),
      rate_parts_per_million_(kMillion) {}

TimePoint SimulatedClock::get_time() const {
  return base_time_ +
         scale_duration(scheduler_.get_time() - base_scheduler_time_, rate_parts_per_million_, kMillion);
}

WallTime SimulatedClock::get_wall_time() const {
  return kInitialWallTime + scheduler_.get_time() + wall_time_offset_;
}

Duration SimulatedClock::to_scheduler_time(TimePoint time) const {
  // The last term makes up for the rounding of the division.
  return base_scheduler_time_ + scale_duration(time - base_time_, kMillion, rate_parts_per_million_) +
         Duration(rate_parts_per_million_ == kMillion ? 0 : 1);
}

void SimulatedClock::set_drift(int64_t parts_per_million) {
  base_time_ = get_time();
  base_scheduler_time_ = scheduler_.get_time();
  rate_parts_per_million_ = kMillion + parts_per_million;
}

}  // namespace ridge
