#include "runtime/real/thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "runtime/real/real_runtime.h"

namespace ridge {
namespace {

constexpr Duration kStartRetryInterval = 10ms;

}  // namespace

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_added_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  if (ended_thread_.joinable()) ended_thread_.join();
}

void ThreadPool::raise_max_thread_count(size_t max_thread_count) {
  max_thread_count_ = std::max(max_thread_count_, max_thread_count);
}

void ThreadPool::submit(absl::AnyInvocable<void()> function, std::shared_ptr<Event> finished) {
  std::unique_lock lock(mutex_);
  RealRuntime* const runtime = finished ? &get_real_runtime() : nullptr;
  jobs_.push_back({std::move(function), std::move(finished), runtime});
  const bool should_wake = jobs_.size() > polling_thread_count_;
  if (threads_.size() < std::min(jobs_.size() + running_job_count_, max_thread_count_)) start_thread();
  if (threads_.empty() && options_.may_run_on_caller) return run_next_job(lock);
  const bool has_thread = !threads_.empty();
  lock.unlock();
  ++submitted_job_count_;
  if (should_wake) job_added_.notify_one();
  if (!has_thread && start_task_.size() == 0) start_task_.spawn(start_first_thread());
}

// The caller holds `mutex_`.
bool ThreadPool::start_thread() {
  // A new thread inherits the signal mask of its creator.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::thread(&ThreadPool::run_jobs, this, thread);
    return true;
  } catch (const std::system_error&) {
    threads_.erase(thread);
    if (options_.handle_failed_start) options_.handle_failed_start();
    return false;
  }
}

Task<> ThreadPool::start_first_thread() {
  while (true) {
    co_await sleep_for(kStartRetryInterval);
    const std::lock_guard lock(mutex_);
    if (jobs_.empty() || !threads_.empty() || start_thread()) co_return;
  }
}

void ThreadPool::poll_for_job(std::unique_lock<std::mutex>& lock) {
  const TimePoint deadline = std::chrono::steady_clock::now() + options_.poll_time;
  ++polling_thread_count_;
  while (jobs_.empty() && std::chrono::steady_clock::now() < deadline) {
    const uint64_t job_count = submitted_job_count_;
    lock.unlock();
    while (submitted_job_count_ == job_count && std::chrono::steady_clock::now() < deadline)
      std::this_thread::yield();
    lock.lock();
  }
  --polling_thread_count_;
}

// Returns false if the thread should end.
bool ThreadPool::wait_for_job(std::unique_lock<std::mutex>& lock) {
  poll_for_job(lock);
  const auto should_wake = [this] { return is_stopping_ || !jobs_.empty(); };
  if (options_.idle_timeout) {
    job_added_.wait_for(lock, *options_.idle_timeout, should_wake);
  } else {
    job_added_.wait(lock, should_wake);
  }
  return !is_stopping_ && !jobs_.empty();
}

void ThreadPool::run_jobs(std::list<std::thread>::iterator thread) {
  std::unique_lock lock(mutex_);
  while (wait_for_job(lock)) run_next_job(lock);
  if (is_stopping_) return;
  std::thread previous_thread = std::exchange(ended_thread_, std::move(*thread));
  threads_.erase(thread);
  lock.unlock();
  if (previous_thread.joinable()) previous_thread.join();
}

void ThreadPool::run_next_job(std::unique_lock<std::mutex>& lock) {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  ++running_job_count_;
  lock.unlock();
  job.function();
  lock.lock();
  --running_job_count_;
  lock.unlock();
  // The job moves back, so that its captures and an unclaimed result are destroyed on the loop thread.
  if (RealRuntime* const runtime = job.runtime)
    runtime->post([job = std::move(job)] { job.finished->set(); });
  lock.lock();
}

}  // namespace ridge
