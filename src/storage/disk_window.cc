#include "storage/disk_window.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/runtime.h"
#include "storage/space_budget.h"

namespace ridge::storage {
namespace {

constexpr uint64_t kMaxReadRangeSize = 1 * kMiB;
constexpr Duration kMinPollInterval = 300us;
// Of the expected remaining time. The rest covers a rise of the rate.
constexpr double kSleepFraction = 0.7;
constexpr Duration kRateSampleInterval = 50ms;
// Completions arrive in groups, so a shorter observation would overstate the rate.
constexpr Duration kMinObservationTime = 20ms;

// The number of bytes that were pending before a waiting transfer at one time.
struct QueueSample {
  TimePoint time;
  uint64_t distance = 0;
};

Duration compute_poll_interval(QueueSample earlier, QueueSample current, uint64_t window_size) {
  // Up to one window may be complete without being reported yet.
  const double remaining_to_completed_ratio =
      static_cast<double>(current.distance - (window_size >> 1)) /
      static_cast<double>(earlier.distance - current.distance + window_size);
  const std::chrono::duration<double> interval =
      std::max(current.time - earlier.time, kMinPollInterval) * remaining_to_completed_ratio * kSleepFraction;
  return std::chrono::duration_cast<Duration>(
      std::clamp<std::chrono::duration<double>>(interval, kMinPollInterval, DiskWindow::kStallInterval));
}

}  // namespace

void DiskWindow::record_client_read() {
  if (min_window_size_ != 0) counters_->last_client_read_time = get_time();
}

Task<DiskWindow::Permit> DiskWindow::admit_transfer(uint64_t byte_count) {
  if (min_window_size_ == 0) co_return {};
  const uint64_t start_position = counters_->requested_bytes.fetch_add(byte_count);
  const auto take_sample = [&] {
    return QueueSample{get_time(), subtract_saturating(start_position, counters_->completed_bytes)};
  };
  QueueSample current = take_sample();
  // The rate is measured from `earlier`, which `recent` replaces.
  QueueSample earlier = current;
  QueueSample recent = current;
  QueueSample last_progress = current;
  for (bool has_waited = false;; has_waited = true) {
    const double rate = static_cast<double>(earlier.distance - current.distance) /
                        to_seconds(std::max(current.time - earlier.time, kMinObservationTime));
    const uint64_t window_size =
        std::max(min_window_size_, static_cast<uint64_t>(rate * to_seconds(kQueueDuration)));
    const int64_t stall_count = std::min<int64_t>((current.time - last_progress.time) / kStallInterval, 63);
    if (current.distance >> stall_count <= window_size || !counters_->has_recent_client_read(current.time)) {
      is_contended_ = has_waited;
      co_return Permit(counters_.get(), {start_position + byte_count});
    }
    co_await sleep_for(compute_poll_interval(earlier, current, window_size));
    current = take_sample();
    if (current.distance < last_progress.distance) last_progress = current;
    if (current.time >= recent.time + kRateSampleInterval) earlier = std::exchange(recent, current);
  }
}

Task<DiskWindow::Permit> DiskWindow::admit_read(uint64_t byte_count) {
  waiting_read_bytes_ += byte_count;
  const absl::Cleanup stop_waiting = [&] { waiting_read_bytes_ -= byte_count; };
  const Semaphore::Permit lock = co_await read_mutex_.acquire();
  Permit permit;
  if (read_credit_bytes_ < byte_count) {
    const uint64_t range_size = std::max(byte_count, std::min(waiting_read_bytes_, kMaxReadRangeSize));
    permit = co_await admit_transfer(range_size);
    read_credit_bytes_ = range_size;
  }
  read_credit_bytes_ -= byte_count;
  co_return permit;
}

void DiskWindow::Releaser::operator()(DiskCounters* counters) const {
  uint64_t position = counters->completed_bytes;
  while (position < end_position &&
         !counters->completed_bytes.compare_exchange_weak(position, end_position)) {
  }
}

}  // namespace ridge::storage
