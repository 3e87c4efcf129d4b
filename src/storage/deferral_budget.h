#pragma once

#include <array>
#include <cstdint>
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
  // returns false.
  bool try_charge(const ClusterMap& map, uint64_t byte_count, uint32_t domain_count);
  // Drops the charges whose periods have ended.
  void expire_charges(TimePoint now);

 private:
  void load_map(const ClusterMap& map);

  uint64_t map_epoch_ = 0;
  uint64_t target_count_ = 0;
  // Element i is the sum of the resync reserves of the usable domains, without the i largest.
  std::vector<uint64_t> remaining_reserves_;
  std::array<double, 2> charged_fractions_{};  // Of the budget, in the current and the previous period.
  int64_t period_index_ = 0;
};

}  // namespace ridge::storage
