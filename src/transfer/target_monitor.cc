#include "transfer/target_monitor.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr Duration kSuspicionPeriod = 5s;
constexpr Duration kMaxSuspicionPeriod = 40s;
constexpr Duration kRelapsePeriod = 10s;
constexpr Duration kMinHedgeDelay = 20ms;
constexpr int64_t kMaxHedgeDebtBytes = 2 * kMiB;
constexpr int64_t kReadBytesPerHedgedByte = 10;
constexpr Duration kTransferTimePerByte = 10ns;

}  // namespace

void TargetMonitor::record_failure(TargetId target_id) {
  TimePoint& end_time = suspicions_[target_id].end_time;
  end_time = std::max(end_time, get_time() + kSuspicionPeriod);
}

void TargetMonitor::record_slowness(TargetId target_id) {
  if (is_suspect(target_id)) return;
  auto& [end_time, period] = suspicions_[target_id];
  const bool is_relapse = get_time() < end_time + kRelapsePeriod;
  period = std::clamp(is_relapse ? 2 * period : 0s, kSuspicionPeriod, kMaxSuspicionPeriod);
  end_time = get_time() + period;
}

bool TargetMonitor::is_suspect(TargetId target_id) const {
  const auto suspicion = suspicions_.find(target_id);
  return suspicion != suspicions_.end() && get_time() < suspicion->second.end_time;
}

std::vector<TargetId> TargetMonitor::list_suspects(size_t max_count) const {
  std::vector<TargetId> target_ids;
  for (const auto& [target_id, suspicion] : suspicions_) {
    if (is_suspect(target_id)) target_ids.push_back(target_id);
  }
  std::ranges::sort(target_ids);
  target_ids.resize(std::min(target_ids.size(), max_count));
  return target_ids;
}

void TargetMonitor::record_silence(DomainId domain_id) {
  if (!RIDGE_IS_BUG_PLANTED("writes-return-to-silent-domain"))
    domain_suspicion_end_times_[domain_id] = get_time() + kSuspicionPeriod;
}

bool TargetMonitor::is_domain_suspect(DomainId domain_id) const {
  const auto entry = domain_suspicion_end_times_.find(domain_id);
  return entry != domain_suspicion_end_times_.end() && get_time() < entry->second;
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
