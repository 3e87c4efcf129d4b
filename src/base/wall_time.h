#pragma once

#include <algorithm>

#include "base/units.h"

namespace ridge {

// Converts the fields of a timespec. A time outside the years 1678 to 2262 is clamped.
inline WallTime make_wall_time(int64_t seconds, int64_t nanoseconds) {
  constexpr int64_t kMaxSeconds = Duration::max() / 1s - 1;
  return WallTime(std::clamp(seconds, -kMaxSeconds, kMaxSeconds) * 1s + Duration(nanoseconds));
}

}  // namespace ridge
