#include "runtime/runtime.h"

#include <algorithm>
#include <utility>

#include "base/assertion.h"

namespace ridge {
namespace {

thread_local Runtime* current_runtime = nullptr;

}  // namespace

TaskDomain get_current_domain() {
  return current_runtime == nullptr ? TaskDomain::kShared : current_runtime->current_domain_;
}

DomainScope::DomainScope(TaskDomain domain) {
  if (domain == previous_) return;
  get_runtime().current_domain_ = domain;
  ++get_runtime().foreign_scope_count_;
}

DomainScope::~DomainScope() {
  if (get_current_domain() == previous_) return;
  get_runtime().current_domain_ = previous_;
  --get_runtime().foreign_scope_count_;
}

void Waiter::suspend(std::coroutine_handle<> handle, TimePoint deadline) {
  handle_ = handle;
  runtime_ = &get_runtime();
  domain_ = runtime_->current_domain_;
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
  resuming_waiters_.splice(resuming_waiters_.end(), ready_waiters_);
  while (!resuming_waiters_.empty()) {
    Waiter& waiter = resuming_waiters_.front();
    resuming_waiters_.pop_front();
    current_domain_ = waiter.domain_;
    if (std::ranges::count(blocked_domains_, current_domain_) > 0)
      blocked_waiters_.push_back(waiter);
    else
      waiter.handle_.resume();
  }
  current_domain_ = TaskDomain::kShared;
}

TaskDomain Runtime::get_blockable_domain() const {
  return foreign_scope_count_ == 0 ? current_domain_ : TaskDomain::kShared;
}

void Runtime::block_domain(absl::FunctionRef<void()> run_loop) {
  blocked_domains_.push_back(std::exchange(current_domain_, TaskDomain::kShared));
  run_loop();
  current_domain_ = blocked_domains_.back();
  blocked_domains_.pop_back();
  ready_waiters_.splice(ready_waiters_.begin(), blocked_waiters_);
}

std::optional<TimePoint> Runtime::get_next_deadline() const {
  if (timers_.empty()) return std::nullopt;
  return timers_.begin()->deadline_;
}

Runtime& get_runtime() {
  RIDGE_ASSERT(current_runtime != nullptr, "no runtime is active on this thread");
  return *current_runtime;
}

size_t get_random_index(size_t size) { return get_runtime().get_random()() % size; }

Duration get_random_duration(Duration minimum, Duration maximum) {
  return Duration(
      std::uniform_int_distribution(minimum.count(), maximum.count())(get_runtime().get_random()));
}

}  // namespace ridge
