#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"
#include "layout/cluster_map.h"

namespace ridge::storage {

// Bounds the copies and parity that the recent puts of one target defer. Until the root group has reserved
// space for them, they must fit in the resync reserves of the other targets (docs/storage.md, "Space").
class DeferralBudget {
 public:
  // A put is charged for one to two periods. That covers its commit and the new map.
  static constexpr Duration kPeriod = 3s;

  // Charges `byte_count` bytes of redundancy for a chunk that needs `domain_count` failure domains, or
  // returns false. They must fit in each of `pool_ids`, or in kDefaultPool if there are none.
  bool try_charge(const ClusterMap& map, uint64_t byte_count, uint32_t domain_count,
                  std::span<const PoolId> pool_ids);
  // Drops the charges whose periods have ended.
  void expire_charges(TimePoint now);

 private:
  void load_map(const ClusterMap& map);

  uint64_t map_epoch_ = 0;
  uint64_t target_count_ = 0;
  uint32_t domain_count_ = 0;
  // Element i is the sum of the resync reserves of a pool's usable domains, without the i largest.
  absl::flat_hash_map<PoolId, std::vector<uint64_t>> remaining_reserves_;
  std::array<double, 2> charged_fractions_{};  // Of the budget, in the current and the previous period.
  int64_t period_index_ = 0;
};

}  // namespace ridge::storage
