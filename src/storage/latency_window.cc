#include "storage/latency_window.h"

#include <absl/cleanup/cleanup.h>

namespace ridge::storage {

// The window starts small and at most doubles in a round, because an idle disk is fast at first.
void LatencyWindow::Releaser::operator()(LatencyWindow* window) const {
  window->active_cost_ -= cost;
  const bool is_idle = window->active_cost_ == 0 && window->mutex_.get_used_count() == 0;
  const Duration latency = std::max(get_time() - start_time, kTargetLatency / 2);
  window->max_cost_ = is_idle ? 0 : static_cast<int64_t>(active_cost) * kTargetLatency / latency;
  window->permit_released_.notify_all();
}

Task<LatencyWindow::Permit> LatencyWindow::acquire_permit(uint64_t cost, uint64_t guaranteed_cost) {
  const TimePoint deadline = get_time() + kMaxWaitTime;
  waiting_cost_ += cost;
  const absl::Cleanup end_wait = [&] { waiting_cost_ -= cost; };
  const Semaphore::Permit lock = co_await mutex_.acquire();
  while (get_time() < deadline && active_cost_ > 0 &&
         active_cost_ + cost > std::max({max_cost_, guaranteed_cost, kMinCost}))
    co_await permit_released_.wait_until(deadline);
  active_cost_ += cost;
  co_return Permit(this, {cost, active_cost_, get_time()});
}

}  // namespace ridge::storage
