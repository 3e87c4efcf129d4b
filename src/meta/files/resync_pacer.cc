#include "meta/files/resync_pacer.h"

#include <algorithm>

namespace ridge {
namespace {

// Bounds both the credit and the debt, so that the past matters only briefly.
constexpr auto kMaxCreditBytes = static_cast<int64_t>(32 * kMiB);
constexpr Duration kMinWriterIdleTime = 300ms;
constexpr int kTaskTimeSampleCount = 16;
constexpr Duration kLimitDoublingTime = 50ms;

}  // namespace

ResyncPacer::Charge::Charge(ResyncPacer& pacer, uint64_t byte_count) : pacer_(pacer) {
  ++pacer_.task_count_;
  pacer_.credit_bytes_ = std::max(pacer_.credit_bytes_ - static_cast<int64_t>(byte_count), -kMaxCreditBytes);
}

void ResyncPacer::record_commit(uint64_t byte_count) {
  if (byte_count == 0) return;
  last_write_time_ = get_time();
  update_contention();
  const auto earned_bytes = static_cast<int64_t>(byte_count * options_.resync_share_percent / 100);
  credit_bytes_ = std::min(credit_bytes_ + earned_bytes, kMaxCreditBytes);
}

void ResyncPacer::record_task(Duration task_time, Duration writer_idle_time) {
  mean_task_time_ += (task_time - mean_task_time_) / kTaskTimeSampleCount;
  if (writer_idle_time < get_time() - last_write_time_) last_write_time_ = get_time() - writer_idle_time;
  update_contention();
}

void ResyncPacer::update_contention() {
  contention_end_time_ = mean_task_time_ > options_.contended_task_time
                             ? last_write_time_ + std::max(kMinWriterIdleTime, 2 * mean_task_time_)
                             : std::min(contention_end_time_, get_time());
}

uint64_t ResyncPacer::get_task_limit() const {
  return uint64_t{1} << std::clamp<int64_t>((get_time() - contention_end_time_) / kLimitDoublingTime, 0, 63);
}

bool ResyncPacer::should_wait() const {
  return options_.resync_share_percent > 0 && credit_bytes_ <= 0 && task_count_ >= get_task_limit() &&
         queue_age_ < options_.max_paced_age && counts_.repairing_file_count == 0;
}

}  // namespace ridge
