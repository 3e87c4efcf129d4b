#include "meta/files/resync_pacer.h"

#include <algorithm>

namespace ridge {
namespace {

// Bounds both the credit and the debt, so that the past matters only briefly.
constexpr auto kMaxCreditBytes = static_cast<int64_t>(32 * kMiB);
constexpr Duration kMinWriterIdleTime = 300ms;
constexpr int kTaskTimeSampleCount = 16;

}  // namespace

ResyncPacer::Charge::Charge(ResyncPacer& pacer, uint64_t byte_count) : pacer_(pacer) {
  ++pacer_.task_count_;
  pacer_.credit_bytes_ = std::max(pacer_.credit_bytes_ - static_cast<int64_t>(byte_count), -kMaxCreditBytes);
}

void ResyncPacer::record_commit(uint64_t byte_count) {
  if (byte_count == 0) return;
  last_commit_time_ = get_time();
  const auto earned_bytes = static_cast<int64_t>(byte_count * options_.resync_share_percent / 100);
  credit_bytes_ = std::min(credit_bytes_ + earned_bytes, kMaxCreditBytes);
}

void ResyncPacer::record_task_time(Duration duration) {
  mean_task_time_ += (duration - mean_task_time_) / kTaskTimeSampleCount;
}

bool ResyncPacer::should_wait() const {
  return options_.resync_share_percent > 0 && credit_bytes_ <= 0 && task_count_ > 0 &&
         mean_task_time_ > options_.contended_task_time && queue_age_ < options_.max_paced_age &&
         totals_.get().counts.repairing_file_count == 0 &&
         get_time() - last_commit_time_ < std::max(kMinWriterIdleTime, 2 * mean_task_time_);
}

}  // namespace ridge
