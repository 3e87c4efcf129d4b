#include "runtime/real/bulk_work_pool.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ctime>

namespace ridge {
namespace {

constexpr unsigned kMaxThreadCount = 8;
constexpr Duration kWindowDuration = 50ms;
// About the time between the jobs of a busy loop (journal/263-mount-on-several-cores.md).
constexpr Duration kPollTime = 100us;
constexpr Duration kIdleTimeout = 500ms;
constexpr Duration kBusyCpuTime = 15ms;

Duration get_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Duration measure_cpu_time(absl::FunctionRef<void()> function) {
  const Duration start_time = get_thread_cpu_time();
  function();
  return get_thread_cpu_time() - start_time;
}

struct Cancellation {
  std::mutex mutex;  // Held while the function runs.
  bool is_cancelled = false;
};

}  // namespace

BulkWorkPool::BulkWorkPool()
    : threads_(std::clamp(std::thread::hardware_concurrency() - 1, 1U, kMaxThreadCount),
               {.poll_time = kPollTime, .idle_timeout = kIdleTimeout}) {}

Task<> BulkWorkPool::run(absl::FunctionRef<void()> function) {
  if (!should_offload()) {
    window_cpu_time_ += measure_cpu_time(function);
    co_return;
  }
  const auto cancellation = std::make_shared<Cancellation>();
  const absl::Cleanup cancel = [&] {
    const std::lock_guard lock(cancellation->mutex);
    cancellation->is_cancelled = true;
  };
  const Duration cpu_time = co_await threads_.run([cancellation, function] {
    const std::lock_guard lock(cancellation->mutex);
    return cancellation->is_cancelled ? Duration() : measure_cpu_time(function);
  });
  window_cpu_time_ += cpu_time;
}

bool BulkWorkPool::should_offload() {
  const TimePoint now = get_time();
  if (now - window_start_time_ >= kWindowDuration) {
    was_last_window_busy_ =
        window_cpu_time_ >= kBusyCpuTime && now - window_start_time_ < 2 * kWindowDuration;
    window_start_time_ = now;
    window_cpu_time_ = {};
  }
  return was_last_window_busy_ || window_cpu_time_ >= kBusyCpuTime;
}

}  // namespace ridge
