#include "runtime/synchronization.h"

#include <algorithm>

namespace ridge {

Semaphore::Permit::~Permit() {
  if (semaphore_ == nullptr) return;
  semaphore_->available_count_ += count_;
  semaphore_->admit_waiters();
}

Semaphore::Awaiter::~Awaiter() {
  if (!is_queued_) return;
  // A cancelled request may have been blocking smaller ones behind it.
  list_base_hook::unlink();
  semaphore_.admit_waiters();
}

bool Semaphore::Awaiter::await_ready() {
  if (!semaphore_.waiters_.empty() || semaphore_.available_count_ < count_) return false;
  permit_ = semaphore_.take_permit(count_);
  return true;
}

void Semaphore::Awaiter::await_suspend(std::coroutine_handle<> handle) {
  is_queued_ = true;
  semaphore_.waiters_.push_back(*this);
  suspend(handle);
}

Semaphore::Permit Semaphore::take_permit(uint64_t count) {
  available_count_ -= count;
  return {*this, count};
}

void Semaphore::admit_waiters() {
  while (!waiters_.empty()) {
    auto& awaiter = static_cast<Awaiter&>(waiters_.front());
    if (awaiter.count_ > available_count_) return;
    awaiter.is_queued_ = false;
    awaiter.permit_ = take_permit(awaiter.count_);
    awaiter.wake();
  }
}

SleepAwaiter Backoff::wait() {
  const Duration delay = std::exchange(delay_, std::min(delay_ * 2, max_delay_));
  return sleep_for(get_random_duration(delay / 2, delay));
}

}  // namespace ridge
