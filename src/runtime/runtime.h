#pragma once

#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "base/units.h"
#include "runtime/task.h"

namespace ridge {

class FileSystem;
class Network;
class Runtime;

// A set of coroutines that stand still together while one of them is in a BlockingCall
// (runtime/real/blocking_call.h). A coroutine belongs to the domain in which its TaskGroup was constructed.
enum class TaskDomain : uint32_t { kShared = 0 };

TaskDomain get_current_domain();

// Makes `domain` the result of get_current_domain(). The scope must not suspend.
class DomainScope {
 public:
  explicit DomainScope(TaskDomain domain);
  DomainScope(const DomainScope&) = delete;
  ~DomainScope();

 private:
  TaskDomain previous_ = get_current_domain();
};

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
  TaskDomain domain_{};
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
  // While a domain is blocked, nobody may call into its objects or destroy them.
  std::span<const TaskDomain> get_blocked_domains() const { return blocked_domains_; }

 protected:
  // Returns the domain of the calling code if every coroutine on the stack belongs to it, or else kShared.
  TaskDomain get_blockable_domain() const;
  // Calls `run_loop`, during which the coroutines of get_blockable_domain() do not resume.
  void block_domain(absl::FunctionRef<void()> run_loop);
  // Wakes the waiters whose deadline has passed.
  void expire_timers();
  // Resumes the coroutines that are ready now. Those that they wake run in the next call.
  void run_ready_waiters();
  bool has_ready_waiters() const { return !ready_waiters_.empty(); }
  std::optional<TimePoint> get_next_deadline() const;

 private:
  friend class DomainScope;
  friend class Waiter;
  friend TaskDomain get_current_domain();

  WaiterList ready_waiters_;
  WaiterList resuming_waiters_;  // Of the present run_ready_waiters().
  WaiterList blocked_waiters_;   // Ready, but in a blocked domain.
  std::vector<TaskDomain> blocked_domains_;
  TaskDomain current_domain_{};
  uint32_t foreign_scope_count_ = 0;  // The scopes on the stack that have changed the domain.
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
// Returns a random index below `size`, which is positive.
size_t get_random_index(size_t size);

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
