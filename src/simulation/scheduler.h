#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>

#include "base/units.h"

namespace ridge {

struct LatencyRange {
  Duration minimum{};
  Duration maximum{};
};

// Virtual time, the callbacks that wait for it, and the random numbers of the simulated hardware.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // The time since the start of the simulation.
  Duration get_time() const { return time_; }
  std::optional<Duration> get_next_callback_time() const;
  // Callbacks of one `time` run in the order of scheduling.
  void schedule_at(Duration time, std::function<void()> callback);
  // Sets the time, and runs the callbacks that are due.
  void advance_to(Duration time);

  uint64_t draw_integer() { return random_(); }
  // Returns a value in [0, count).
  uint64_t draw_index(uint64_t count) { return random_() % count; }
  bool draw_boolean(double probability) { return std::bernoulli_distribution(probability)(random_); }
  Duration draw_latency(LatencyRange range);

  // Adds `value` and the time to the trace hash, which is equal for two runs that behaved identically.
  void record_in_trace(uint64_t value);
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  Duration time_{};
  std::multimap<Duration, std::function<void()>> callbacks_;
  std::mt19937_64 random_;
  size_t trace_hash_ = 0;
};

}  // namespace ridge
