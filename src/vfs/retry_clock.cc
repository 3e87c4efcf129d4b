#include "vfs/retry_clock.h"

namespace ridge {
namespace {

constexpr Duration kTickInterval = 100ms;

}  // namespace

RetryClock::Tick RetryClock::begin_retry() {
  const bool is_stopped = has_reached(end_tick_);
  end_tick_ = tick_ + kRetryTime / kTickInterval;
  if (is_stopped) tasks_.spawn(count_ticks());
  return end_tick_;
}

Task<> RetryClock::count_ticks() {
  for (; !has_reached(end_tick_); ++tick_) co_await sleep_for(kTickInterval);
}

}  // namespace ridge
