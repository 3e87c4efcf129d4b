#pragma once

#include <optional>

#include "base/units.h"
#include "runtime/real/unique_descriptor.h"

namespace ridge {

// Samples how many threads of this host run or wait for a CPU. Only speed may depend on it.
class HostLoad {
 public:
  explicit HostLoad(Duration sample_interval);

  // Returns nothing if /proc is unavailable.
  std::optional<int> count_runnable_threads();
  // Returns the threads that wait, for each CPU of the host, not counting `ignored_count` of them.
  double get_queue_length(int ignored_count = 0);

 private:
  const UniqueDescriptor file_;
  const Duration sample_interval_;
  const int cpu_count_;
  TimePoint next_sample_time_;
  std::optional<int> runnable_count_;
};

}  // namespace ridge
