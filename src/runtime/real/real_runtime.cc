#include "runtime/real/real_runtime.h"

#include <sys/random.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>

#include "base/assertion.h"
#include "runtime/real/real_file_system.h"
#include "runtime/real/real_network.h"

namespace ridge {
namespace {

namespace asio = boost::asio;

// Coroutines that wake each other run for this long before the loop polls the descriptors again.
constexpr Duration kMaxTimeWithoutPoll = 200us;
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

}  // namespace

struct RealRuntime::Implementation {
  explicit Implementation(RealRuntimeOptions options)
      : file_system(std::in_place, *thread_pool, options.is_io_uring_enabled) {}

  // Leaves an earlier alarm in place: a spurious wake-up costs less than a system call for each change.
  void set_alarm(TimePoint deadline) {
    if (deadline >= alarm_deadline) return;
    alarm_deadline = deadline;
    alarm.expires_at(deadline);
    alarm.async_wait([this](boost::system::error_code error) {
      if (!error) alarm_deadline = TimePoint::max();
    });
  }

  void receive_next_signal() {
    signals->async_wait([this](boost::system::error_code error, int signal_number) {
      if (error) return;
      pending_signal_number = signal_number;
      signal_received.notify_all();
      receive_next_signal();
    });
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  asio::steady_timer alarm{context};
  TimePoint alarm_deadline = TimePoint::max();
  std::optional<asio::signal_set> signals;
  int pending_signal_number = 0;
  Condition signal_received;
  RealNetwork network;
  std::optional<ThreadPool> thread_pool{kHelperThreadCount};
  std::optional<RealFileSystem> file_system;
};

RealRuntime::RealRuntime(RealRuntimeOptions options)
    : Runtime(generate_seed()), implementation_(std::make_unique<Implementation>(options)) {}

RealRuntime::~RealRuntime() {
  const Scope scope(*this);
  // Helper threads call post() until they are joined.
  implementation_->file_system.reset();
  implementation_->thread_pool.reset();
  implementation_.reset();
}

void RealRuntime::run_loop(Task<> task) {
  const Scope scope(*this);
  TaskGroup group;
  group.spawn(std::move(task));
  while (group.size() > 0) {
    if (!has_ready_waiters()) {
      implementation_->file_system->submit_queued_operations();
      if (const auto deadline = get_next_deadline()) implementation_->set_alarm(*deadline);
      if (!has_ready_waiters()) implementation_->context.run_one();
    }
    // Input is delivered before timeouts, so that a reply that arrived during a pause wins over its deadline.
    implementation_->context.poll();
    expire_timers();
    const TimePoint poll_deadline = get_time() + kMaxTimeWithoutPoll;
    do {
      run_ready_waiters();
    } while (has_ready_waiters() && get_time() < poll_deadline);
    implementation_->file_system->submit_queued_operations();
  }
}

void RealRuntime::post(absl::AnyInvocable<void()> function) {
  asio::post(implementation_->context, std::move(function));
}

Task<int> RealRuntime::wait_for_termination_signal() {
  if (!implementation_->signals) {
    implementation_->signals.emplace(implementation_->context, SIGTERM, SIGINT);
    implementation_->receive_next_signal();
  }
  while (implementation_->pending_signal_number == 0) co_await implementation_->signal_received.wait();
  co_return std::exchange(implementation_->pending_signal_number, 0);
}

ThreadPool& RealRuntime::get_thread_pool() { return *implementation_->thread_pool; }
TimePoint RealRuntime::get_time() const { return std::chrono::steady_clock::now(); }
WallTime RealRuntime::get_wall_time() const { return std::chrono::system_clock::now(); }
Network& RealRuntime::get_network() { return implementation_->network; }
FileSystem& RealRuntime::get_file_system() { return *implementation_->file_system; }
void RealRuntime::fill_secure_random(std::span<char> output) { read_kernel_random(output); }

RealRuntime& get_real_runtime() {
  auto* runtime = dynamic_cast<RealRuntime*>(&get_runtime());
  RIDGE_ASSERT(runtime != nullptr, "the active runtime is not a RealRuntime");
  return *runtime;
}

// Shared with the pending Asio handlers, which outlive a cancelled wait.
struct DescriptorWatcher::State : std::enable_shared_from_this<State> {
  using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

  struct Direction {
    Descriptor::wait_type type;
    bool is_armed = false;
    Condition ready;
  };

  explicit State(asio::io_context& context) : descriptor(context) {}

  Condition::Awaiter wait(Direction& direction) {
    if (!std::exchange(direction.is_armed, true)) {
      descriptor.async_wait(direction.type,
                            [owner = shared_from_this(), &direction](boost::system::error_code) {
                              direction.is_armed = false;
                              direction.ready.notify_all();
                            });
    }
    return direction.ready.wait();
  }

  Descriptor descriptor;
  Direction input{Descriptor::wait_read};
  Direction output{Descriptor::wait_write};
};

Result<DescriptorWatcher> DescriptorWatcher::create(int descriptor) {
  auto state = std::make_shared<State>(get_real_runtime().implementation_->context);
  boost::system::error_code error;
  std::ignore = state->descriptor.assign(descriptor, error);
  if (error) return make_system_error(error.value(), fmt::format("cannot poll descriptor {}", descriptor));
  return DescriptorWatcher(std::move(state));
}

DescriptorWatcher::~DescriptorWatcher() {
  if (state_) std::ignore = state_->descriptor.release();
}

Condition::Awaiter DescriptorWatcher::wait_readable() { return state_->wait(state_->input); }
Condition::Awaiter DescriptorWatcher::wait_writable() { return state_->wait(state_->output); }

}  // namespace ridge
