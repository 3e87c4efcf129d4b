#pragma once

#include <memory>

#include "base/units.h"
#include "runtime/synchronization.h"

namespace ridge::storage {

// Limits the cost of the operations in progress to what the disk completes in about kTargetLatency. On a slow
// disk, that bounds the queue that background work puts ahead of clients. It must outlive its permits.
class LatencyWindow {
 public:
  static constexpr Duration kTargetLatency = 100ms;
  static constexpr uint64_t kMinCost = 256 * kKiB;
  // Far below the timeout of a request, whose caller would otherwise repeat work that is still queued.
  static constexpr Duration kMaxWaitTime = 5s;

  struct Releaser {
    void operator()(LatencyWindow* window) const;

    uint64_t cost = 0;
    uint64_t active_cost = 0;  // Of all operations in progress at `start_time`.
    TimePoint start_time;
  };
  // Hold it until the operation has completed.
  using Permit = std::unique_ptr<LatencyWindow, Releaser>;

  // Operations start in order. One always may, and so may those within `guaranteed_cost` in total, and those
  // that have waited for kMaxWaitTime.
  Task<Permit> acquire_permit(uint64_t cost, uint64_t guaranteed_cost);
  uint64_t get_waiting_cost() const { return waiting_cost_; }

 private:
  uint64_t active_cost_ = 0;
  uint64_t waiting_cost_ = 0;
  uint64_t max_cost_ = 0;
  Semaphore mutex_{1};
  Condition permit_released_;
};

}  // namespace ridge::storage
