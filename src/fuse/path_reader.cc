#include "fuse/path_reader.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/uio.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstring>

#include "fuse/isolated_thread.h"
#include "runtime/real/poller.h"

namespace ridge {
namespace {

// One can wait for a page fault of its caller.
constexpr size_t kThreadCount = 2;

// Returns an empty string on failure.
std::string read_path(pid_t thread_id, uint64_t address) {
  constexpr size_t kPieceSize = 512;  // It divides the page size, so no piece extends into an unmapped page.
  std::string path;
  for (std::array<char, kPieceSize> piece{}; path.size() < PATH_MAX;) {
    const uint64_t begin = address + path.size();
    const size_t size = kPieceSize - begin % kPieceSize;
    const iovec source{reinterpret_cast<void*>(begin), size};  // NOLINT(performance-no-int-to-ptr)
    const iovec destination{piece.data(), size};
    if (::process_vm_readv(thread_id, &destination, 1, &source, 1, 0) != static_cast<ssize_t>(size)) break;
    const size_t length = ::strnlen(piece.data(), size);
    path.append(piece.data(), length);
    if (length < size) return path;
  }
  return {};
}

}  // namespace

PathReader::~PathReader() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  job_added_.notify_all();
}

Task<std::vector<std::string>> PathReader::read_paths(pid_t thread_id, std::vector<uint64_t> addresses) {
  if (finish_task_.size() == 0) finish_task_.spawn(finish_jobs());
  const auto job = std::make_shared<Job>(thread_id, std::move(addresses));
  job->paths.resize(job->addresses.size());
  if (threads_.empty()) co_return job->paths;
  {
    const std::scoped_lock lock(mutex_);
    queued_jobs_.push_back(job);
  }
  job_added_.notify_one();
  co_await job->finished.wait();
  co_return std::move(job->paths);
}

void PathReader::start_threads() {
  sigset_t all_signals;
  sigset_t old_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, &old_signals);
  const absl::Cleanup restore_signals = [&] { ::pthread_sigmask(SIG_SETMASK, &old_signals, nullptr); };
  try {
    while (threads_.size() < kThreadCount) threads_.emplace_back(&PathReader::run_jobs, this);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread that reads the paths of callers: {}", error.what());
  }
}

void PathReader::run_jobs() {
  const bool is_isolated = isolate_thread(finish_counter_.get()).has_value();
  std::unique_lock lock(mutex_);
  while (true) {
    job_added_.wait(lock, [this] { return is_stopping_ || !queued_jobs_.empty(); });
    if (is_stopping_) return;
    std::shared_ptr<Job> job = std::move(queued_jobs_.front());
    queued_jobs_.pop_front();
    lock.unlock();
    for (size_t index = 0; is_isolated && index < job->addresses.size(); ++index)
      job->paths[index] = read_path(job->thread_id, job->addresses[index]);
    lock.lock();
    // The job moves back, so that its event is destroyed on the loop thread.
    finished_jobs_.push_back(std::move(job));
    if (finished_jobs_.size() > 1) continue;
    lock.unlock();
    ::eventfd_write(finish_counter_.get(), 1);
    lock.lock();
  }
}

// It ends, and starts no thread, if the process has no descriptor left.
Task<> PathReader::finish_jobs() {
  finish_counter_ = UniqueDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!finish_counter_.is_valid()) co_return;
  Result<DescriptorWatcher> watcher = DescriptorWatcher::create(finish_counter_.get());
  if (!watcher) co_return;
  start_threads();
  for (std::vector<std::shared_ptr<Job>> jobs;; jobs.clear()) {
    co_await watcher->wait_readable();
    eventfd_t count = 0;
    ::eventfd_read(finish_counter_.get(), &count);
    {
      const std::scoped_lock lock(mutex_);
      jobs.swap(finished_jobs_);
    }
    for (const std::shared_ptr<Job>& job : jobs) job->finished.set();
  }
}

}  // namespace ridge
