#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace ridge {

// The time against which a shard's trash entries expire. It starts at the wall time, and then advances only
// with the monotonic time of the shard's leaders, so a wrong wall clock cannot shorten a retention.
class RetentionClock {
 public:
  // `stored_time` is zero if the clock has never run. A new leader continues from it.
  void resume_from(WallTime stored_time) {
    if (stored_time != WallTime()) start_ = {stored_time, get_time()};
  }
  bool has_started() const { return start_.has_value(); }

  // Both require has_started().
  WallTime read_time() const { return start_->first + get_time_since_resume(); }
  Duration get_time_since_resume() const { return get_time() - start_->second; }

 private:
  std::optional<std::pair<WallTime, TimePoint>> start_;
};

}  // namespace ridge
