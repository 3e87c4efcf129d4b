#pragma once

// Synchronization between the coroutines of one runtime. All of it is safe under cancellation.

#include <cstdint>
#include <utility>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace ridge {

// A condition variable: `while (!predicate()) co_await condition.wait();`
class Condition {
 public:
  class [[nodiscard]] Awaiter : public std::suspend_always {
   public:
    Awaiter(WaiterList& waiters, TimePoint deadline) : waiters_(waiters), deadline_(deadline) {}
    void await_suspend(std::coroutine_handle<> handle) {
      waiters_.push_back(waiter_);
      waiter_.suspend(handle, deadline_);
    }
    // False if the deadline passed first.
    bool await_resume() const { return !waiter_.has_timed_out(); }

   private:
    WaiterList& waiters_;
    TimePoint deadline_;
    Waiter waiter_;
  };

  Awaiter wait() { return {waiters_, TimePoint::max()}; }
  Awaiter wait_until(TimePoint deadline) { return {waiters_, deadline}; }
  Awaiter wait_for(Duration timeout) { return {waiters_, get_time() + timeout}; }

  void notify_all() {
    while (!waiters_.empty()) waiters_.front().wake();
  }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  WaiterList waiters_;
};

// A flag that is set once.
class Event {
 public:
  struct [[nodiscard]] Awaiter : Condition::Awaiter {
    bool await_ready() const { return is_set; }
    bool is_set;
  };

  void set() {
    is_set_ = true;
    condition_.notify_all();
  }
  bool is_set() const { return is_set_; }

  Awaiter wait() { return wait_until(TimePoint::max()); }
  // The result of co_await is false if the deadline passed first.
  Awaiter wait_until(TimePoint deadline) { return {condition_.wait_until(deadline), is_set_}; }

 private:
  bool is_set_ = false;
  Condition condition_;
};

// A first-in, first-out counting semaphore. With a capacity of 1 it is a mutex. It must outlive its permits.
class Semaphore {
 public:
  // Returns its units when it is destroyed.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), count_(other.count_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(count_, other.count_);
      return *this;
    }
    ~Permit();

   private:
    friend class Semaphore;
    Permit(Semaphore& semaphore, uint64_t count) : semaphore_(&semaphore), count_(count) {}

    Semaphore* semaphore_ = nullptr;
    uint64_t count_ = 0;
  };

  class [[nodiscard]] Awaiter : public Waiter {
   public:
    Awaiter(Semaphore& semaphore, uint64_t count) : semaphore_(semaphore), count_(count) {}
    Awaiter(const Awaiter&) = delete;
    ~Awaiter();

    bool await_ready();
    void await_suspend(std::coroutine_handle<> handle);
    Permit await_resume() { return std::move(permit_); }

   private:
    friend class Semaphore;

    Semaphore& semaphore_;
    uint64_t count_;
    bool is_queued_ = false;
    Permit permit_;
  };

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_count_(capacity) {}

  // A `count` above the capacity takes the whole capacity.
  Awaiter acquire(uint64_t count = 1) { return {*this, std::min(count, capacity_)}; }
  uint64_t get_available_count() const { return available_count_; }
  uint64_t get_used_count() const { return capacity_ - available_count_; }

 private:
  Permit take_permit(uint64_t count);
  void admit_waiters();

  uint64_t capacity_;
  uint64_t available_count_;
  WaiterList waiters_;
};

// Exponential backoff with jitter, for retry loops.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay) : delay_(initial_delay), max_delay_(max_delay) {}

  SleepAwaiter wait();

 private:
  Duration delay_;
  Duration max_delay_;
};

}  // namespace ridge
