#include "meta/files/resync_pacer.h"

#include <algorithm>

namespace ridge {
namespace {

// Bounds both the credit and the debt, so that the past matters only briefly.
constexpr auto kMaxCreditBytes = static_cast<int64_t>(32 * kMiB);
// A put counts as concurrent with a task if it arrived at most this long before the task started.
constexpr Duration kPutLifetime = 300ms;
// The limit falls while more than one task in eight is contended.
constexpr uint64_t kLimitIncrement = 3;
constexpr uint64_t kLimitDecrement = 7 * kLimitIncrement;
// The limit doubles at this interval while no task ends, so that a stalled worker does not stop resync.
constexpr Duration kLimitDoublingInterval = 250ms;

}  // namespace

ResyncPacer::Charge::Charge(ResyncPacer& pacer, uint64_t byte_count) : pacer_(pacer) {
  ++pacer_.task_count_;
  pacer_.credit_bytes_ = std::max(pacer_.credit_bytes_ - static_cast<int64_t>(byte_count), -kMaxCreditBytes);
}

void ResyncPacer::record_commit(uint64_t byte_count) {
  const auto earned_bytes = static_cast<int64_t>(byte_count * options_.resync_share_percent / 100);
  credit_bytes_ = std::min(credit_bytes_ + earned_bytes, kMaxCreditBytes);
}

void ResyncPacer::record_task(Duration task_time, Duration writer_idle_time) {
  const bool is_contended =
      task_time > options_.contended_task_time && writer_idle_time < task_time + kPutLifetime;
  const uint64_t limit = get_task_limit();
  task_limit_ =
      is_contended ? std::max(limit, kLimitDecrement + 1) - kLimitDecrement : limit + kLimitIncrement;
  last_task_end_time_ = get_time();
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
