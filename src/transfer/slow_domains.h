#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace ridge {

// The failure domains that a client's reads avoid because one of them was overdue. There are at most two, so
// a cluster in which all servers are slow does not get the additional reads of rebuilding every unit.
class SlowDomains {
 public:
  bool contains(DomainId domain_id) const {
    return std::ranges::any_of(slots_, [&](const Slot& slot) {
      return slot.domain_id == domain_id && get_time() < slot.expiry_time;
    });
  }

  // Returns false if the set is full.
  bool try_insert(DomainId domain_id) {
    if (contains(domain_id)) return true;
    Slot& slot = *std::ranges::min_element(slots_, {}, &Slot::expiry_time);
    if (get_time() < slot.expiry_time) return false;
    slot = {domain_id, get_time() + kAvoidancePeriod};
    return true;
  }

 private:
  static constexpr Duration kAvoidancePeriod = 5s;

  struct Slot {
    DomainId domain_id{};
    TimePoint expiry_time = TimePoint::min();
  };

  std::array<Slot, 2> slots_;
};

}  // namespace ridge
