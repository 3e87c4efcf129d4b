#include "transfer/slow_domains.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr Duration kMinOutlierLatency = 400ms;
constexpr int kOutlierFactor = 5;
constexpr int kMaxOutlierCount = 2;
constexpr Duration kPeakLifetime = 3s;
constexpr Duration kAvoidancePeriod = 3s;

}  // namespace

bool SlowDomains::contains(PoolDomain domain) const {
  const auto entry = histories_.find(domain);
  return entry != histories_.end() && get_time() < entry->second.avoidance_end_time;
}

void SlowDomains::record_latency(PoolDomain domain, Duration latency) {
  if (latency * kOutlierFactor < kMinOutlierLatency) return;
  History& history = histories_[domain];
  if (latency < history.peak_latency && get_time() < history.peak_expiry_time) return;
  history.peak_latency = latency;
  history.peak_expiry_time = get_time() + kPeakLifetime;
}

bool SlowDomains::try_insert(PoolDomain domain, Duration latency) {
  record_latency(domain, latency);
  if (contains(domain)) return true;
  const auto is_comparable = [&](const auto& entry) {
    return entry.first.pool_id == domain.pool_id && get_time() < entry.second.peak_expiry_time &&
           entry.second.peak_latency * kOutlierFactor >= latency;
  };
  if (latency < kMinOutlierLatency || std::ranges::count_if(histories_, is_comparable) > kMaxOutlierCount)
    return false;
  histories_[domain].avoidance_end_time = get_time() + kAvoidancePeriod;
  return true;
}

}  // namespace ridge
