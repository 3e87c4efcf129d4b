#include "storage/deferral_budget.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "base/simulation_hooks.h"

namespace ridge::storage {
namespace {

// The rest covers the rounding of ClusterSettings::reserved_bytes, record headers and padding.
constexpr double kUsableReserveFraction = 0.75;

}  // namespace

void DeferralBudget::load_map(const ClusterMap& map) {
  map_epoch_ = map.epoch;
  target_count_ = 0;
  absl::flat_hash_map<DomainId, uint64_t> reserves;
  for (const TargetInfo& target : map.targets) {
    if (!is_target_usable(target)) continue;
    ++target_count_;
    reserves[target.domain_id] += target.available_bytes > 0 ? target.resync_reserve_bytes : 0;
  }
  remaining_reserves_.clear();
  for (const auto& [domain_id, reserve_bytes] : reserves) remaining_reserves_.push_back(reserve_bytes);
  std::ranges::sort(remaining_reserves_, std::greater());
  std::partial_sum(remaining_reserves_.rbegin(), remaining_reserves_.rend(), remaining_reserves_.rbegin());
}

bool DeferralBudget::try_charge(const ClusterMap& map, uint64_t byte_count, uint32_t domain_count) {
  if (map.epoch != map_epoch_) load_map(map);
  // With too few domains no amount of space protects the chunk. It is accepted and reported as unprotected.
  if (domain_count > remaining_reserves_.size() || RIDGE_IS_BUG_PLANTED("unreserved-redundancy")) return true;
  // The placement rule excludes at most `domain_count - 1` domains for any unit.
  const uint64_t reserve_bytes = remaining_reserves_[domain_count - 1];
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
