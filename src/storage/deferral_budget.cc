#include "storage/deferral_budget.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "base/simulation_hooks.h"
#include "layout/writable_space.h"

namespace ridge::storage {
namespace {

// The rest covers the rounding of PoolInfo::reserved_bytes, record headers and padding.
constexpr double kUsableReserveFraction = 0.75;

}  // namespace

void DeferralBudget::load_map(const ClusterMap& map) {
  map_epoch_ = map.epoch;
  target_count_ = 0;
  domain_count_ = count_usable_domains(map);
  BytesByPool reserves;
  for (const TargetInfo& target : map.targets) {
    if (!is_target_usable(target)) continue;
    ++target_count_;
    reserves[target.pool_id][target.domain_id] +=
        target.available_bytes > 0 ? target.resync_reserve_bytes : 0;
  }
  remaining_reserves_.clear();
  for (const auto& [pool_id, domain_reserves] : reserves) {
    std::vector<uint64_t>& sums = remaining_reserves_[pool_id];
    for (const auto& [domain_id, reserve_bytes] : domain_reserves) sums.push_back(reserve_bytes);
    std::ranges::sort(sums, std::greater());
    std::partial_sum(sums.rbegin(), sums.rend(), sums.rbegin());
  }
}

bool DeferralBudget::try_charge(const ClusterMap& map, uint64_t byte_count, uint32_t domain_count,
                                std::span<const PoolId> pool_ids) {
  if (map.epoch != map_epoch_) load_map(map);
  // With too few domains no amount of space protects the chunk. It is accepted and reported as unprotected.
  if (domain_count > domain_count_ || RIDGE_IS_BUG_PLANTED("unreserved-redundancy")) return true;
  uint64_t reserve_bytes = UINT64_MAX;
  for (const PoolId pool_id : pool_ids.empty() ? std::span(&kDefaultPool, 1) : pool_ids) {
    const auto entry = remaining_reserves_.find(pool_id);
    if (entry == remaining_reserves_.end()) return false;
    // The placement rule excludes at most `domain_count - 1` domains for any unit.
    const std::vector<uint64_t>& sums = entry->second;
    reserve_bytes = std::min(reserve_bytes, sums[std::clamp<size_t>(domain_count, 1, sums.size()) - 1]);
  }
  if (reserve_bytes == 0) return false;
  const double fraction =
      static_cast<double>(byte_count * target_count_) / static_cast<double>(reserve_bytes);
  if (charged_fractions_[0] + charged_fractions_[1] + fraction > kUsableReserveFraction) return false;
  charged_fractions_[0] += fraction;
  return true;
}

void DeferralBudget::expire_charges(TimePoint now) {
  const int64_t period_index = now.time_since_epoch() / kPeriod;
  if (period_index == period_index_) return;
  charged_fractions_ = {0, period_index == period_index_ + 1 ? charged_fractions_[0] : 0};
  period_index_ = period_index;
}

}  // namespace ridge::storage
