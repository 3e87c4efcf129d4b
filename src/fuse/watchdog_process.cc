#include "fuse/watchdog_process.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <deque>
#include <future>

#include "base/units.h"
#include "fuse/session.h"

namespace ridge {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxFileCount = size_t{1} << 22;
constexpr size_t kMaxThreadCount = 1024;
constexpr uint64_t kSplitCount = 8;
constexpr int kBusyPollIntervalMs = 10;

}  // namespace

// Its initial value is all zeros.
struct WatchdogProcess::SharedState {
  struct File {
    std::atomic<InodeId> inode_id;
    std::atomic<uint64_t> end_offset;  // Zero for a free entry.
  };

  std::atomic<TimePoint> deadline;
  std::atomic<size_t> file_count;
  std::array<File, kMaxFileCount> files;
};

namespace {

// An invalidation stops at the first page that is dirty or being read, until the mount runs again. So each
// has its own thread, and the range of one that does not finish is split to reach the later pages.
class Invalidator {
 public:
  explicit Invalidator(int device) : device_(device) {}

  void add_range(InodeId inode_id, ByteRange range) { queued_jobs_.push_back({inode_id, range}); }
  bool is_busy() const { return !queued_jobs_.empty() || !running_jobs_.empty(); }

  void add_files(const WatchdogProcess::SharedState& state) {
    for (const auto& file : std::span(state.files).first(state.file_count)) {
      if (const uint64_t end_offset = file.end_offset; end_offset > 0)
        add_range(file.inode_id, {0, end_offset});
    }
  }

  void cancel_queued_jobs() {
    queued_jobs_.clear();
    for (Job& job : running_jobs_) job.range = {};
  }

  void advance_jobs() {
    std::erase_if(running_jobs_,
                  [](const Job& job) { return job.result.wait_for(0s) == std::future_status::ready; });
    const uint64_t page_size = ::getpagesize();
    for (Job& job : running_jobs_) {
      const ByteRange range = std::exchange(job.range, {});
      if (range.size() <= page_size) continue;
      const uint64_t step = ((range.size() - 1) / (kSplitCount * page_size) + 1) * page_size;
      for (uint64_t offset = range.begin; offset < range.end; offset += step)
        add_range(job.inode_id, {offset, std::min(offset + step, range.end)});
    }
    try {
      for (; !queued_jobs_.empty() && running_jobs_.size() < kMaxThreadCount; queued_jobs_.pop_front()) {
        Job& job = queued_jobs_.front();
        job.result = std::async(std::launch::async, send_page_invalidation, device_, job.inode_id, job.range);
        running_jobs_.push_back(std::move(job));
      }
    } catch (const std::system_error&) {
      return;  // The limit on threads is reached. The next call tries again.
    }
  }

 private:
  struct Job {
    InodeId inode_id{};
    ByteRange range;  // Empty once it needs no split.
    std::future<void> result;
  };

  const int device_;
  std::deque<Job> queued_jobs_;
  std::vector<Job> running_jobs_;
};

// A running invalidation keeps the connection open and survives SIGKILL, so once the mount has ended, the
// request that it waits for needs a reply.
void fail_requests(int device) {
  std::vector<char> buffer(kRequestBufferSize);
  while (::read(device, buffer.data(), buffer.size()) > 0) {
    const fuse_out_header reply{.len = sizeof(fuse_out_header),
                                .error = -ENOTCONN,
                                .unique = reinterpret_cast<const fuse_in_header*>(buffer.data())->unique};
    const auto send_reply = [device, reply] { std::ignore = ::write(device, &reply, sizeof(reply)); };
    try {
      std::thread(send_reply).detach();  // See Request::mark_as_direct_read().
    } catch (const std::system_error&) {
      send_reply();
    }
  }
}

int get_poll_timeout_ms(TimePoint deadline) {
  const Duration timeout = std::clamp<Duration>(deadline - Clock::now(), {}, kWatchdogTimeout);
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
}

[[noreturn]] void run_watchdog(const WatchdogProcess::SharedState& state, int device, int lifetime_pipe) {
  // Signals to the mount's process group or name must not stop this process too.
  ::setsid();
  ::prctl(PR_SET_NAME, "page-watchdog");
  sigset_t signals;
  sigfillset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  const auto [first_descriptor, last_descriptor] = std::minmax(device, lifetime_pipe);
  for (int descriptor = 0; descriptor < last_descriptor; ++descriptor) {
    if (descriptor != first_descriptor) ::close(descriptor);
  }
  ::close_range(last_descriptor + 1, ~0U, 0);

  Invalidator invalidator(device);
  std::optional<TimePoint> handled_deadline;
  pollfd hangup{.fd = lifetime_pipe, .events = POLLIN};
  for (int timeout_ms = 0; ::poll(&hangup, 1, timeout_ms) <= 0;) {
    const TimePoint now = Clock::now();
    const TimePoint deadline = state.deadline;
    if (deadline != handled_deadline) {
      invalidator.cancel_queued_jobs();
      if (now >= deadline) {
        handled_deadline = deadline;
        invalidator.add_files(state);
      }
    }
    invalidator.advance_jobs();
    timeout_ms = get_poll_timeout_ms(deadline == handled_deadline ? TimePoint::max() : deadline);
    if (invalidator.is_busy()) timeout_ms = std::min(timeout_ms, kBusyPollIntervalMs);
  }
  // The kernel keeps the pages of open files after the connection has ended.
  invalidator.cancel_queued_jobs();
  for (invalidator.add_files(state); invalidator.is_busy(); invalidator.advance_jobs()) {
    fail_requests(device);
    ::poll(nullptr, 0, kBusyPollIntervalMs);
  }
  ::_exit(0);
}

}  // namespace

Result<std::unique_ptr<WatchdogProcess>> WatchdogProcess::start_process() {
  auto watchdog = std::make_unique<WatchdogProcess>();
  watchdog->device_ = UniqueDescriptor(::open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!watchdog->device_.is_valid()) return make_system_error(errno, "cannot open /dev/fuse");
  void* const memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map the page watchdog's state");
  watchdog->state_ = static_cast<SharedState*>(memory);
  watchdog->set_deadline(TimePoint::max());
  RIDGE_TRY(watchdog->fork_child());
  return watchdog;
}

// Of the locks that another thread can hold, the child takes only those that fork(3) resets.
Status WatchdogProcess::fork_child() {
  std::array<int, 2> pipe_descriptors{};
  if (::pipe2(pipe_descriptors.data(), O_CLOEXEC) != 0)
    return make_system_error(errno, "cannot create a pipe");
  const UniqueDescriptor read_end(pipe_descriptors[0]);
  lifetime_pipe_ = UniqueDescriptor(pipe_descriptors[1]);
  child_id_ = ::fork();
  if (child_id_ < 0) return make_system_error(errno, "cannot start the page watchdog");
  if (child_id_ == 0) run_watchdog(*state_, device_.get(), read_end.get());
  return {};
}

void WatchdogProcess::restart_ended_process() {
  const bool had_child = child_id_ > 0;
  if (had_child && ::waitpid(child_id_, nullptr, WNOHANG) == 0) return;
  child_id_ = 0;
  const Status status = fork_child();
  if (had_child)
    spdlog::warn("the page watchdog has ended: {}", status ? "restarted it" : status.error().message);
}

WatchdogProcess::~WatchdogProcess() {
  stop_process();
  if (state_ != nullptr) ::munmap(state_, sizeof(SharedState));
}

// With a clone, unlike a duplicate, the kernel fails the requests that a killed mount has read.
Result<int> WatchdogProcess::attach_connection(int descriptor) {
  if (::ioctl(device_.get(), FUSE_DEV_IOC_CLONE, &descriptor) != 0)
    return make_system_error(errno, "cannot clone the FUSE descriptor");
  return device_.get();
}

void WatchdogProcess::stop_process() {
  device_ = {};
  lifetime_pipe_ = {};
  if (child_id_ <= 0) return;
  ::kill(child_id_, SIGCONT);
  ::waitpid(std::exchange(child_id_, 0), nullptr, 0);
}

Result<size_t> WatchdogProcess::add_file(InodeId inode_id) {
  if (free_indexes_.empty()) {
    if (state_->file_count == kMaxFileCount)
      return make_error(ErrorCode::kIo, "more than {} open files have cached pages", kMaxFileCount);
    free_indexes_.push_back(state_->file_count++);
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  state_->files.at(index).inode_id = inode_id;
  return index;
}

void WatchdogProcess::remove_file(size_t index) {
  state_->files.at(index).end_offset = 0;
  free_indexes_.push_back(index);
}

void WatchdogProcess::record_pages(size_t index, uint64_t end_offset) {
  std::atomic<uint64_t>& offset = state_->files.at(index).end_offset;
  offset = std::max(offset.load(), end_offset);
}

void WatchdogProcess::set_deadline(TimePoint deadline) { state_->deadline = deadline; }

TimePoint WatchdogProcess::get_deadline() const { return state_->deadline; }

}  // namespace ridge
