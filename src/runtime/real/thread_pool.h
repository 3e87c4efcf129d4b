#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <type_traits>
#include <vector>

#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace ridge {

class RealRuntime;

// Runs blocking functions for the coroutines of one RealRuntime. Threads start on demand, with all signals
// blocked. The destructor drops the queued functions and waits for the running ones. If the process cannot
// start another thread, the existing ones run the function, or the caller if there is none.
class ThreadPool {
 public:
  // A thread that runs out of jobs polls for `poll_time` before it sleeps, which saves the loop its wake-up.
  explicit ThreadPool(size_t max_thread_count, Duration poll_time = {})
      : max_thread_count_(max_thread_count), poll_time_(poll_time) {}
  ~ThreadPool();

  // Calls `function` on a helper thread and returns its result. After cancellation the function still runs,
  // so it must own, or share ownership of, everything that it uses.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run(Function function) {
    using Value = std::invoke_result_t<Function&>;
    const auto slot = std::make_shared<task_internal::ReturnSlot<Value>>();
    const auto finished = std::make_shared<Event>();
    submit(
        [slot, function = std::move(function)]() mutable {
          if constexpr (std::is_void_v<Value>) {
            function();
          } else {
            slot->return_value(function());
          }
        },
        finished);
    co_await finished->wait();
    co_return slot->take_value();
  }

  // The same for a function whose end nobody awaits.
  void run_detached(absl::AnyInvocable<void()> function) { submit(std::move(function), nullptr); }

  void raise_max_thread_count(size_t max_thread_count);

 private:
  struct Job {
    absl::AnyInvocable<void()> function;
    std::shared_ptr<Event> finished;
    RealRuntime* runtime;
  };

  void submit(absl::AnyInvocable<void()> function, std::shared_ptr<Event> finished);
  void run_jobs();
  void run_next_job(std::unique_lock<std::mutex>& lock);
  void poll_for_job(std::unique_lock<std::mutex>& lock);

  size_t max_thread_count_;
  const Duration poll_time_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;
  std::condition_variable job_added_;
  std::deque<Job> jobs_;
  size_t running_job_count_ = 0;
  size_t polling_thread_count_ = 0;
  std::atomic<uint64_t> submitted_job_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace ridge
