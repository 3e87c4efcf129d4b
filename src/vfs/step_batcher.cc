#include "vfs/step_batcher.h"

namespace ridge {
namespace {

constexpr uint32_t kMaxBatchSize = 16;
// A thread needs about six round trips from one step to the next, and they vary widely on a busy host.
constexpr int kTimeoutRoundTripCount = 32;
constexpr Duration kMaxTimeout = 200ms;

}  // namespace

void StepBatcher::extend_deadline() {
  const TimePoint now = get_time();
  if (now >= deadline_) expected_thread_ids_.clear();
  deadline_ = now + std::min(kTimeoutRoundTripCount * mean_round_trip_, kMaxTimeout);
}

void StepBatcher::expect_thread(pid_t thread_id) {
  extend_deadline();
  if (batch_size_ + expected_thread_ids_.size() < kMaxBatchSize) expected_thread_ids_.insert(thread_id);
}

void StepBatcher::remove_thread(pid_t thread_id) {
  expected_thread_ids_.erase(thread_id);
  if (expected_thread_ids_.empty() || batch_size_ >= kMaxBatchSize) release_batch();
}

void StepBatcher::release_batch() {
  batch_size_ = 0;
  ++released_batch_count_;
  released_.notify_all();
}

Task<> StepBatcher::wait_for_batch(pid_t thread_id) {
  const uint64_t batch_number = released_batch_count_;
  extend_deadline();
  const TimePoint latest_deadline = deadline_ + (deadline_ - get_time());
  ++batch_size_;
  remove_thread(thread_id);
  while (released_batch_count_ == batch_number) {
    const TimePoint deadline = std::min(deadline_, latest_deadline);
    if (get_time() >= deadline) co_return release_batch();
    co_await released_.wait_until(deadline);
  }
}

}  // namespace ridge
