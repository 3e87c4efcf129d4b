#include "transfer/target_monitor.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr Duration kSuspicionPeriod = 5s;
constexpr Duration kMinHedgeDelay = 20ms;
constexpr int64_t kMaxHedgeDebtBytes = 2 * kMiB;
constexpr int64_t kReadBytesPerHedgedByte = 10;
constexpr Duration kTransferTimePerByte = 10ns;

}  // namespace

void TargetMonitor::record_failure(TargetId target_id) { failure_times_[target_id] = get_time(); }

bool TargetMonitor::is_suspect(TargetId target_id) const {
  const auto failure = failure_times_.find(target_id);
  return failure != failure_times_.end() && get_time() - failure->second < kSuspicionPeriod;
}

std::vector<TargetId> TargetMonitor::list_suspects(size_t max_count) const {
  std::vector<TargetId> target_ids;
  for (const auto& [target_id, time] : failure_times_) {
    if (is_suspect(target_id)) target_ids.push_back(target_id);
  }
  std::ranges::sort(target_ids);
  target_ids.resize(std::min(target_ids.size(), max_count));
  return target_ids;
}

void TargetMonitor::record_read(uint64_t byte_count, Duration latency) {
  // One stalled read must not delay the hedging of the next ones.
  mean_read_latency_ += (std::min(latency, 2 * get_hedge_delay(byte_count)) - mean_read_latency_) / 16;
  hedge_debt_bytes_ =
      std::max<int64_t>(0, hedge_debt_bytes_ - static_cast<int64_t>(byte_count) / kReadBytesPerHedgedByte);
}

Duration TargetMonitor::get_hedge_delay(uint64_t byte_count) const {
  return std::max(4 * mean_read_latency_ + kTransferTimePerByte * static_cast<int64_t>(byte_count),
                  kMinHedgeDelay);
}

bool TargetMonitor::take_hedge_budget(uint64_t byte_count) {
  if (hedge_debt_bytes_ >= kMaxHedgeDebtBytes) return false;
  hedge_debt_bytes_ += static_cast<int64_t>(byte_count);
  return true;
}

}  // namespace ridge
