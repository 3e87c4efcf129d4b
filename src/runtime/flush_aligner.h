#pragma once

#include <cstdint>
#include <memory>

#include "base/units.h"
#include "runtime/file_system.h"

namespace ridge {

// While a long backlog waits for the window of a shared disk, its processes sync at common times, so that the
// kernel merges their flushes. Each flush takes device time from the backlog (journal/054-disk-window.md).
class FlushAligner {
 public:
  static constexpr uint64_t kMinBacklogBytes = 64 * kMiB;
  static constexpr Duration kFlushPeriod = 20ms;

  // With null `counters` it never waits.
  explicit FlushAligner(std::shared_ptr<DiskCounters> counters = nullptr) : counters_(std::move(counters)) {}

  // Call it before a sync. It waits for at most kFlushPeriod.
  Task<> wait_for_flush_time();

 private:
  std::shared_ptr<DiskCounters> counters_;
  uint64_t last_completed_bytes_ = 0;
};

}  // namespace ridge
