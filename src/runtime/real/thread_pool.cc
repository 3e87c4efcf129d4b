#include "runtime/real/thread_pool.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>

#include "runtime/real/real_runtime.h"

namespace ridge {

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_added_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::raise_max_thread_count(size_t max_thread_count) {
  max_thread_count_ = std::max(max_thread_count_, max_thread_count);
}

void ThreadPool::submit(absl::AnyInvocable<void()> function, std::shared_ptr<Event> finished) {
  size_t job_count = 0;
  bool should_wake = false;
  {
    const std::lock_guard lock(mutex_);
    RealRuntime* const runtime = finished ? &get_real_runtime() : nullptr;
    jobs_.push_back({std::move(function), std::move(finished), runtime});
    job_count = jobs_.size() + running_job_count_;
    should_wake = jobs_.size() > polling_thread_count_;
  }
  ++submitted_job_count_;
  if (should_wake) job_added_.notify_one();
  if (threads_.size() >= std::min(job_count, max_thread_count_)) return;

  // A new thread inherits the signal mask of its creator.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  try {
    threads_.emplace_back(&ThreadPool::run_jobs, this);
  } catch (const std::system_error&) {
    std::unique_lock lock(mutex_);
    if (threads_.empty()) run_next_job(lock);
  }
}

void ThreadPool::poll_for_job(std::unique_lock<std::mutex>& lock) {
  const TimePoint deadline = std::chrono::steady_clock::now() + poll_time_;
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

void ThreadPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    poll_for_job(lock);
    job_added_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return;
    run_next_job(lock);
  }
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
