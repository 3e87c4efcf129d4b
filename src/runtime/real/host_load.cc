#include "runtime/real/host_load.h"

#include <fcntl.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr int kMaxIntervalFactor = 10;

}  // namespace

HostLoad::HostLoad(Duration sample_interval)
    : file_(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC)),
      sample_interval_(sample_interval),
      cpu_count_(::get_nprocs()) {}

// The format is that of proc_loadavg(5).
std::optional<int> HostLoad::count_runnable_threads() {
  const TimePoint now = get_time();
  if (now < next_sample_time_) return runnable_count_;
  std::array<char, 128> text{};
  std::ignore = ::pread(file_.get(), text.data(), text.size() - 1, 0);
  int count = 0;
  runnable_count_ =
      std::sscanf(text.data(), "%*s %*s %*s %d", &count) == 1 ? std::optional(count) : std::nullopt;
  // Long queues change slowly, and each sample reads the run queues of all CPUs.
  next_sample_time_ = now + sample_interval_ * std::clamp(count / cpu_count_, 1, kMaxIntervalFactor);
  return runnable_count_;
}

double HostLoad::get_queue_length(int ignored_count) {
  return std::max(count_runnable_threads().value_or(0) - ignored_count - cpu_count_, 0) /
         static_cast<double>(cpu_count_);
}

}  // namespace ridge
