#include "meta/files/resync/resync_pacer.h"

#include <algorithm>

namespace ridge {
namespace {

// Bounds both the credit and the debt, so that the past matters only briefly.
constexpr auto kMaxCreditBytes = static_cast<int64_t>(32 * kMiB);
// A write counts as concurrent with a task if it was at most this long before the task started.
constexpr Duration kMinWriterIdleTime = 300ms;
// Single task times are too uneven: the fast tasks would end the pacing.
constexpr int kTaskTimeSampleCount = 16;
// The limit grows eightfold with each round of uncontended tasks.
constexpr uint64_t kLimitIncrement = 7;
// The limit doubles at this interval while no task ends, so that a stalled worker does not stop resync.
constexpr Duration kLimitDoublingInterval = 250ms;

}  // namespace

ResyncPacer::Charge::Charge(ResyncPacer& pacer, uint64_t byte_count) : pacer_(pacer) {
  ++pacer_.task_count_;
  pacer_.credit_bytes_ = std::max(pacer_.credit_bytes_ - static_cast<int64_t>(byte_count), -kMaxCreditBytes);
}

void ResyncPacer::record_commit(uint64_t byte_count) {
  if (byte_count == 0) return;
  last_write_time_ = get_time();
  const auto earned_bytes = static_cast<int64_t>(byte_count * options_.resync_share_percent / 100);
  credit_bytes_ = std::min(credit_bytes_ + earned_bytes, kMaxCreditBytes);
}

void ResyncPacer::record_task(Duration task_time, Duration writer_idle_time) {
  mean_task_time_ += (task_time - mean_task_time_) / kTaskTimeSampleCount;
  if (writer_idle_time < task_time + kMinWriterIdleTime)
    last_write_time_ = std::max(last_write_time_, get_time() - writer_idle_time);
  task_limit_ = is_contended(task_time) ? 1 : get_task_limit() + kLimitIncrement;
  last_task_end_time_ = get_time();
}

bool ResyncPacer::is_contended(Duration task_time) const {
  return mean_task_time_ > options_.contended_task_time &&
         last_write_time_ + task_time + kMinWriterIdleTime > get_time();
}

uint64_t ResyncPacer::get_task_limit() const {
  const int64_t doubling_count =
      std::min<int64_t>((get_time() - last_task_end_time_) / kLimitDoublingInterval, 31);
  return std::min<uint64_t>(task_limit_ << doubling_count, options_.max_task_count);
}

bool ResyncPacer::should_wait() const {
  const uint64_t limit = get_task_limit();
  return options_.resync_share_percent > 0 && credit_bytes_ <= 0 && limit < options_.max_task_count &&
         task_count_ >= limit && queue_age_ < options_.max_paced_age && counts_.repairing_file_count == 0;
}

}  // namespace ridge
