#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <type_traits>
#include <vector>

#include "runtime/synchronization.h"
#include "runtime/task.h"
#include "runtime/task_group.h"

namespace ridge {

class RealRuntime;

struct ThreadPoolOptions {
  // A thread that runs out of jobs polls for this long before it sleeps, which saves the loop its wake-up.
  Duration poll_time{};
  // A thread ends after this long without a job.
  std::optional<Duration> idle_timeout;
  // If it is false, functions wait while the pool has no thread and cannot start one.
  bool may_run_on_caller = true;
  // Called whenever a function needs another thread that the process cannot start. It must not use the pool.
  std::function<void()> handle_failed_start;
};

// Runs blocking functions for the coroutines of one RealRuntime. Threads start on demand, with all signals
// blocked. The destructor drops the queued functions and waits for the running ones. If the process cannot
// start another thread, the existing ones run the function, or the caller if there is none.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_thread_count, ThreadPoolOptions options = {})
      : max_thread_count_(max_thread_count), options_(std::move(options)) {}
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
  bool start_thread();
  Task<> start_first_thread();
  void run_jobs(std::list<std::thread>::iterator thread);
  bool wait_for_job(std::unique_lock<std::mutex>& lock);
  void run_next_job(std::unique_lock<std::mutex>& lock);
  void poll_for_job(std::unique_lock<std::mutex>& lock);

  size_t max_thread_count_;
  const ThreadPoolOptions options_;
  TaskGroup start_task_;

  std::mutex mutex_;
  std::list<std::thread> threads_;
  std::thread ended_thread_;  // The next thread that ends joins it.
  std::condition_variable job_added_;
  std::deque<Job> jobs_;
  size_t running_job_count_ = 0;
  size_t polling_thread_count_ = 0;
  std::atomic<uint64_t> submitted_job_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace ridge
