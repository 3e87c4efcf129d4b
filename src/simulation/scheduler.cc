#include "simulation/scheduler.h"

#include <boost/container_hash/hash.hpp>

namespace ridge {

std::optional<Duration> Scheduler::get_next_callback_time() const {
  if (callbacks_.empty()) return std::nullopt;
  return callbacks_.begin()->first;
}

void Scheduler::schedule_at(Duration time, std::function<void()> callback) {
  callbacks_.emplace(time, std::move(callback));
}

void Scheduler::advance_to(Duration time) {
  time_ = std::max(time_, time);
  while (!callbacks_.empty() && callbacks_.begin()->first <= time_) {
    callbacks_.extract(callbacks_.begin()).mapped()();
  }
}

Duration Scheduler::draw_latency(LatencyRange range) {
  return Duration(std::uniform_int_distribution(range.minimum.count(), range.maximum.count())(random_));
}

void Scheduler::record_in_trace(uint64_t value) {
  boost::hash_combine(trace_hash_, value);
  boost::hash_combine(trace_hash_, time_.count());
}

}  // namespace ridge
