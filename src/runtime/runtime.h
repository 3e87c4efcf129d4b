#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <optional>
#include <random>
#include <span>

#include "base/units.h"
#include "runtime/task.h"

namespace ridge {

class FileSystem;
class Network;
class Runtime;

// A suspended coroutine. It is in at most one WaiterList (that of a synchronization primitive, or the ready
// queue) and may also have a deadline. Destroying it removes it from both.
class Waiter
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>,
      public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Records the coroutine and its runtime. The runtime wakes it at `deadline` unless wake() comes first.
  void suspend(std::coroutine_handle<> handle, TimePoint deadline = TimePoint::max());
  // Moves the waiter to the end of the ready queue. The coroutine never resumes inside this call.
  void wake();
  bool has_timed_out() const { return has_timed_out_; }

  friend bool operator<(const Waiter& left, const Waiter& right) { return left.deadline_ < right.deadline_; }

 private:
  friend class Runtime;

  std::coroutine_handle<> handle_;
  Runtime* runtime_ = nullptr;
  TimePoint deadline_;
  bool has_timed_out_ = false;
};

using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>>;

// One event loop, and the only way for protocol code to reach the clock, the network, the disk and random
// numbers. It has a real and a simulated implementation. Nothing in it is thread-safe.
class Runtime {
 public:
  // Makes a runtime the result of get_runtime() on this thread for the lifetime of the scope.
  class Scope {
   public:
    explicit Scope(Runtime& runtime);
    Scope(const Scope&) = delete;
    ~Scope();

   private:
    Runtime* previous_;
  };

  explicit Runtime(uint64_t random_seed) : random_(random_seed) {}
  Runtime(const Runtime&) = delete;
  virtual ~Runtime() = default;

  virtual TimePoint get_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
  virtual Network& get_network() = 0;
  virtual FileSystem& get_file_system() = 0;
  // For keys and nonces.
  virtual void fill_secure_random(std::span<char> output) = 0;
  // See the free function.
  virtual Task<> run_bulk_work(size_t byte_count, absl::FunctionRef<void()> function);
  // For placement, jitter and ids. Not for secrets.
  std::mt19937_64& get_random() { return random_; }

 protected:
  // Wakes the waiters whose deadline has passed.
  void expire_timers();
  // Resumes the coroutines that are ready now. Those that they wake run in the next call.
  void run_ready_waiters();
  bool has_ready_waiters() const { return !ready_waiters_.empty(); }
  std::optional<TimePoint> get_next_deadline() const;

 private:
  friend class Waiter;

  WaiterList ready_waiters_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
  std::mt19937_64 random_;
};

// Returns the runtime that is running the calling code.
Runtime& get_runtime();

inline TimePoint get_time() { return get_runtime().get_time(); }

// Calls `function`, which copies, encrypts or encodes up to `byte_count` bytes and never waits. While the
// loop is short of CPU time, it runs on another thread, so it may touch only what no other coroutine uses.
// Cancellation waits for it, so it may borrow the caller's variables.
inline Task<> run_bulk_work(size_t byte_count, absl::FunctionRef<void()> function) {
  return get_runtime().run_bulk_work(byte_count, function);
}

// Returns a uniformly distributed duration in [minimum, maximum].
Duration get_random_duration(Duration minimum, Duration maximum);

class [[nodiscard]] SleepAwaiter : public std::suspend_always {
 public:
  explicit SleepAwaiter(TimePoint deadline) : deadline_(deadline) {}
  void await_suspend(std::coroutine_handle<> handle) { waiter_.suspend(handle, deadline_); }

 private:
  TimePoint deadline_;
  Waiter waiter_;
};

inline SleepAwaiter sleep_until(TimePoint deadline) { return SleepAwaiter(deadline); }
inline SleepAwaiter sleep_for(Duration duration) { return SleepAwaiter(get_time() + duration); }

// Resumes after the coroutines that are ready now. Use it to collect a batch, or to split long work.
inline SleepAwaiter yield_now() { return SleepAwaiter(TimePoint::min()); }

}  // namespace ridge
