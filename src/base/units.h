#pragma once

#include <chrono>
#include <cstdint>

namespace ridge {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic, and comparable only within one node.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// For display and file times. It never affects correctness.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}
constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}
constexpr uint64_t round_down(uint64_t value, uint64_t multiple) { return value - value % multiple; }

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace ridge
