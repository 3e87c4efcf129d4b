#include "fuse/caller_reader.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>

#include "fuse/isolated_thread.h"
#include "runtime/real/poller.h"

namespace ridge {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxWorkerCount = 8;
// A job that has run for this long probably waits for a page fault or a lock of its caller.
constexpr Duration kBlockedJobTime = 20ms;
constexpr Duration kMaxCheckInterval = 2s;

bool are_in_one_process(pid_t thread_id, pid_t other_thread_id) {
  return ::access(fmt::format("/proc/{}/task/{}", thread_id, other_thread_id).c_str(), F_OK) == 0;
}

}  // namespace

CallerReader::~CallerReader() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  job_added_.notify_all();
}

Task<CallerReader::Strings> CallerReader::run_read(pid_t thread_id, std::function<Strings()> read_strings) {
  if (finish_task_.size() == 0) finish_task_.spawn(finish_jobs());
  const auto job = std::make_shared<Job>(thread_id, std::move(read_strings));
  {
    const std::scoped_lock lock(mutex_);
    if (finish_task_.size() == 0 || (workers_.empty() && !start_worker())) co_return Strings();
    queued_jobs_.push_back(job);
  }
  job_added_.notify_one();
  if (unfinished_job_count_++ == 0) co_await job->finished.wait();
  for (Duration interval = kBlockedJobTime; !job->finished.is_set();
       interval = std::min(4 * interval, kMaxCheckInterval)) {
    start_worker_if_all_are_blocked(job);
    co_await job->finished.wait_until(get_time() + interval);
  }
  co_return std::move(job->strings);
}

// The caller holds `mutex_`.
bool CallerReader::start_worker() {
  sigset_t all_signals;
  sigset_t old_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &old_signals);
  const absl::Cleanup restore_signals = [&] { ::pthread_sigmask(SIG_SETMASK, &old_signals, nullptr); };
  Worker& worker = workers_.emplace_back();
  try {
    worker.thread = std::jthread(&CallerReader::run_jobs, this, std::ref(worker));
    return true;
  } catch (const std::system_error&) {
    workers_.pop_back();
    return false;
  }
}

void CallerReader::start_worker_if_all_are_blocked(const std::shared_ptr<Job>& job) {
  const TimePoint blocked_start_time = Clock::now() - kBlockedJobTime;
  // Another thread would wait for the same lock of the process's memory.
  const auto is_blocked_by_other_process = [&](const Worker& worker) {
    return worker.job_start_time <= blocked_start_time &&
           !are_in_one_process(job->thread_id, worker.job_thread_id);
  };
  const std::scoped_lock lock(mutex_);
  workers_.remove_if([](const Worker& worker) { return worker.has_ended; });
  if (workers_.size() == kMaxWorkerCount || !std::ranges::all_of(workers_, is_blocked_by_other_process))
    return;
  const auto position = std::ranges::find(queued_jobs_, job);
  if (position != queued_jobs_.end() && start_worker())
    std::rotate(queued_jobs_.begin(), position, position + 1);
}

void CallerReader::run_jobs(Worker& worker) {
  const bool is_isolated = isolate_thread(finish_counter_.get()).has_value();
  const auto is_other_idle_worker = [&](const Worker& other) {
    return &other != &worker && !other.has_ended && other.job_start_time == TimePoint::max();
  };
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (queued_jobs_.empty()) {
      if (std::ranges::any_of(workers_, is_other_idle_worker)) break;
      job_added_.wait(lock);
      continue;
    }
    std::shared_ptr<Job> job = std::move(queued_jobs_.front());
    queued_jobs_.pop_front();
    worker.job_start_time = Clock::now();
    worker.job_thread_id = job->thread_id;
    lock.unlock();
    if (is_isolated) job->strings = job->read_strings();
    lock.lock();
    worker.job_start_time = TimePoint::max();
    // The job moves back, so that its event is destroyed on the loop thread.
    finished_jobs_.push_back(std::move(job));
    if (finished_jobs_.size() > 1) continue;
    lock.unlock();
    ::eventfd_write(finish_counter_.get(), 1);
    lock.lock();
  }
  worker.has_ended = true;
}

// It ends at once if the process has no descriptor left.
Task<> CallerReader::finish_jobs() {
  finish_counter_ = UniqueDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!finish_counter_.is_valid()) co_return;
  Result<DescriptorWatcher> watcher = DescriptorWatcher::create(finish_counter_.get());
  if (!watcher) co_return;
  for (std::vector<std::shared_ptr<Job>> jobs;; jobs.clear()) {
    co_await watcher->wait_readable();
    eventfd_t count = 0;
    ::eventfd_read(finish_counter_.get(), &count);
    {
      const std::scoped_lock lock(mutex_);
      jobs.swap(finished_jobs_);
    }
    unfinished_job_count_ -= jobs.size();
    for (const std::shared_ptr<Job>& job : jobs) job->finished.set();
  }
}

}  // namespace ridge
