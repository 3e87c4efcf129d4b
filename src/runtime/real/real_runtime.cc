#include "runtime/real/real_runtime.h"

#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <system_error>

#include "base/assertion.h"
#include "runtime/real/bulk_work_pool.h"
#include "runtime/real/real_file_system.h"
#include "runtime/real/real_network.h"
#include "runtime/real/resolver.h"

namespace ridge {
namespace {

// Coroutines that wake each other run for this long before the loop polls the descriptors again.
constexpr Duration kMaxTimeWithoutPoll = 200us;
// Less work than this costs less than a thread switch.
constexpr size_t kMinBulkWorkBytes = 96 * kKiB;
constexpr size_t kHelperThreadCount = 2;

void read_kernel_random(std::span<char> output) {
  while (!output.empty()) {
    const ssize_t length = ::getrandom(output.data(), output.size(), 0);
    RIDGE_ASSERT(length >= 0 || errno == EINTR, "getrandom failed with errno {}", errno);
    if (length > 0) output = output.subspan(length);
  }
}

uint64_t generate_seed() {
  uint64_t seed = 0;
  read_kernel_random({reinterpret_cast<char*>(&seed), sizeof(seed)});
  return seed;
}

// The state of the signal handler.
std::atomic<int> signal_wakeup_descriptor = -1;
std::atomic<int> pending_signal_number = 0;

void handle_termination_signal(int signal_number) {
  pending_signal_number = signal_number;
  ::eventfd_write(signal_wakeup_descriptor, 1);
}

void set_termination_handler(void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  for (const int signal_number : {SIGTERM, SIGINT}) ::sigaction(signal_number, &action, nullptr);
}

// Calls `function` whenever the counter of an eventfd or a timerfd was not zero, after resetting it.
Task<> watch_counter(int descriptor, absl::AnyInvocable<void()> function) {
  Result<DescriptorWatcher> watcher = DescriptorWatcher::create(descriptor);
  RIDGE_ASSERT(watcher.has_value(), "{}", watcher.error().message);
  while (true) {
    co_await watcher->wait_readable();
    if (eventfd_t count = 0; ::eventfd_read(descriptor, &count) == 0) function();
  }
}

}  // namespace

struct RealRuntime::Implementation {
  explicit Implementation(RealRuntimeOptions options)
      : file_system(std::in_place, options.is_io_uring_enabled) {
    if (!alarm.is_valid() || !wakeup.is_valid()) {
      throw std::system_error(errno, std::generic_category(), "cannot create the event loop's descriptors");
    }
  }

  ~Implementation() {
    if (signal_wakeup_descriptor != wakeup.get()) return;
    set_termination_handler(SIG_DFL);
    signal_wakeup_descriptor = -1;
  }

  // Leaves an earlier alarm in place: a spurious wake-up costs less than a system call for each change.
  void set_alarm(TimePoint deadline) {
    if (deadline >= alarm_deadline) return;
    alarm_deadline = deadline;
    // A time of zero would disarm the timer.
    const Duration time = std::max<Duration>(deadline.time_since_epoch(), 1ns);
    const itimerspec setting{.it_value = {time / 1s, time % 1s / 1ns}};
    ::timerfd_settime(alarm.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }

  void handle_wakeup() {
    if (pending_signal_number != 0) signal_received.notify_all();
    std::unique_lock lock(mutex);
    std::vector<absl::AnyInvocable<void()>> functions = std::exchange(posted_functions, {});
    lock.unlock();
    for (auto& function : functions) std::exchange(function, nullptr)();
  }

  Poller poller;
  UniqueDescriptor alarm{::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)};
  TimePoint alarm_deadline = TimePoint::max();
  UniqueDescriptor wakeup{::eventfd(0, EFD_CLOEXEC)};
  std::mutex mutex;  // Guards `posted_functions`.
  std::vector<absl::AnyInvocable<void()>> posted_functions;
  Condition signal_received;
  std::optional<Resolver> resolver{std::in_place};
  RealNetwork network{*resolver};
  std::optional<BulkWorkPool> bulk_work_pool{std::in_place};
  std::optional<ThreadPool> thread_pool{kHelperThreadCount};
  std::optional<RealFileSystem> file_system;
};

RealRuntime::RealRuntime(RealRuntimeOptions options)
    : Runtime(generate_seed()), implementation_(std::make_unique<Implementation>(options)) {}

RealRuntime::~RealRuntime() {
  const Scope scope(*this);
  // Helper threads call post() until they are joined.
  implementation_->file_system.reset();
  implementation_->resolver.reset();
  implementation_->thread_pool.reset();
  implementation_->bulk_work_pool.reset();
  implementation_.reset();
}

void RealRuntime::run_loop(Task<> task) {
  const Scope scope(*this);
  TaskGroup watchers;
  watchers.spawn(watch_counter(implementation_->wakeup.get(), [this] { implementation_->handle_wakeup(); }));
  watchers.spawn(watch_counter(implementation_->alarm.get(),
                               [this] { implementation_->alarm_deadline = TimePoint::max(); }));
  TaskGroup group;
  group.spawn(std::move(task));
  while (group.size() > 0) run_iteration();
}

void RealRuntime::run_iteration() {
  ++iteration_count_;
  if (!has_ready_waiters()) {
    implementation_->file_system->submit_queued_operations();
    if (const auto deadline = get_next_deadline()) implementation_->set_alarm(*deadline);
  }
  // Input is delivered before timeouts, so that a reply that arrived during a pause wins over its deadline.
  implementation_->poller.poll_descriptors(!has_ready_waiters());
  expire_timers();
  const TimePoint poll_deadline = get_time() + kMaxTimeWithoutPoll;
  do {
    run_ready_waiters();
  } while (has_ready_waiters() && get_time() < poll_deadline);
  implementation_->file_system->submit_queued_operations();
}

void RealRuntime::run_other_domains(const std::atomic<bool>& is_in_call, TimePoint deadline) {
  const Scope scope(*this);
  block_domain([&] {
    do {
      implementation_->set_alarm(deadline);
      run_iteration();
    } while (is_in_call && get_time() < deadline);
  });
}

void RealRuntime::post(absl::AnyInvocable<void()> function) {
  // The lock also covers the wake-up, because `function` may cause the runtime's destruction.
  const std::lock_guard lock(implementation_->mutex);
  if (implementation_->posted_functions.empty()) ::eventfd_write(implementation_->wakeup.get(), 1);
  implementation_->posted_functions.push_back(std::move(function));
}

Task<int> RealRuntime::wait_for_termination_signal() {
  if (signal_wakeup_descriptor.exchange(implementation_->wakeup.get()) < 0) {
    pending_signal_number = 0;
    set_termination_handler(handle_termination_signal);
  }
  while (pending_signal_number == 0) co_await implementation_->signal_received.wait();
  co_return pending_signal_number.exchange(0);
}

ThreadPool& RealRuntime::get_thread_pool() { return *implementation_->thread_pool; }
Poller& RealRuntime::get_poller() { return implementation_->poller; }
TimePoint RealRuntime::get_time() const { return std::chrono::steady_clock::now(); }
WallTime RealRuntime::get_wall_time() const { return std::chrono::system_clock::now(); }
Network& RealRuntime::get_network() { return implementation_->network; }
FileSystem& RealRuntime::get_file_system() { return *implementation_->file_system; }
void RealRuntime::fill_secure_random(std::span<char> output) { read_kernel_random(output); }

Task<> RealRuntime::run_bulk_work(size_t byte_count, absl::FunctionRef<void()> function) {
  return byte_count < kMinBulkWorkBytes ? Runtime::run_bulk_work(byte_count, function)
                                        : implementation_->bulk_work_pool->run(function);
}

void ignore_reload_signals() {
  for (const int signal_number : {SIGHUP, SIGUSR1, SIGUSR2}) std::signal(signal_number, SIG_IGN);
}

RealRuntime& get_real_runtime() {
  auto* runtime = dynamic_cast<RealRuntime*>(&get_runtime());
  RIDGE_ASSERT(runtime != nullptr, "the active runtime is not a RealRuntime");
  return *runtime;
}

}  // namespace ridge
