#include "runtime/runtime.h"

#include <utility>

#include "base/assertion.h"

namespace ridge {
namespace {

thread_local Runtime* current_runtime = nullptr;

}  // namespace

void Waiter::suspend(std::coroutine_handle<> handle, TimePoint deadline) {
  handle_ = handle;
  runtime_ = &get_runtime();
  deadline_ = deadline;
  has_timed_out_ = false;
  if (deadline == TimePoint::min())
    wake();
  else if (deadline != TimePoint::max())
    runtime_->timers_.insert(runtime_->timers_.end(), *this);
}

void Waiter::wake() {
  list_base_hook::unlink();
  set_base_hook::unlink();
  runtime_->ready_waiters_.push_back(*this);
}

Runtime::Scope::Scope(Runtime& runtime) : previous_(std::exchange(current_runtime, &runtime)) {}

Runtime::Scope::~Scope() { current_runtime = previous_; }

Task<> Runtime::run_bulk_work(size_t /*byte_count*/, absl::FunctionRef<void()> function) {
  function();
  co_return;
}

void Runtime::expire_timers() {
  const TimePoint now = get_time();
  while (!timers_.empty() && timers_.begin()->deadline_ <= now) {
    Waiter& waiter = *timers_.begin();
    waiter.has_timed_out_ = true;
    waiter.wake();
  }
}

void Runtime::run_ready_waiters() {
  WaiterList waiters;
  waiters.swap(ready_waiters_);
  while (!waiters.empty()) {
    const std::coroutine_handle<> handle = waiters.front().handle_;
    waiters.pop_front();
    handle.resume();
  }
}

std::optional<TimePoint> Runtime::get_next_deadline() const {
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline_;
}

Runtime& get_runtime() {
  RIDGE_ASSERT(current_runtime != nullptr, "no runtime is active on this thread");
  return *current_runtime;
}

Duration get_random_duration(Duration minimum, Duration maximum) {
  return Duration(
      std::uniform_int_distribution(minimum.count(), maximum.count())(get_runtime().get_random()));
}

}  // namespace ridge
