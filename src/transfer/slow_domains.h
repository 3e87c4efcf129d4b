#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/units.h"
#include "layout/pool_id.h"

namespace ridge {

// The servers of one pool in one failure domain.
struct PoolDomain {
  PoolId pool_id{};
  DomainId domain_id{};

  auto operator<=>(const PoolDomain&) const = default;
};

// The failure domains that a client's reads avoid, because they answer far more slowly than the others of
// their pool. If many domains are slow, the cluster is only busy, and reading around one would add to its
// load.
class SlowDomains {
 public:
  bool contains(PoolDomain domain) const;

  // Notes how long a read took, or has taken so far.
  void record_latency(PoolDomain domain, Duration latency);
  // Inserts the domain if `latency`, that of a pending read, is an outlier. Returns true if it is in the set.
  bool try_insert(PoolDomain domain, Duration latency);

 private:
  struct History {
    Duration peak_latency{};
    TimePoint peak_expiry_time = TimePoint::min();
    TimePoint avoidance_end_time = TimePoint::min();
  };

  absl::btree_map<PoolDomain, History> histories_;
};

}  // namespace ridge
