#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/units.h"

namespace ridge {

// The failure domains that a client's reads avoid, because they answer far more slowly than the others. If
// many domains are slow, the cluster is only busy, and reading around one would add to its load.
class SlowDomains {
 public:
  bool contains(DomainId domain_id) const;

  // Notes how long a read took, or has taken so far.
  void record_latency(DomainId domain_id, Duration latency);
  // Inserts the domain if `latency`, that of a pending read, is an outlier. Returns true if it is in the set.
  bool try_insert(DomainId domain_id, Duration latency);

 private:
  struct History {
    Duration peak_latency{};
    TimePoint peak_expiry_time = TimePoint::min();
    TimePoint avoidance_end_time = TimePoint::min();
  };

  absl::btree_map<DomainId, History> histories_;
};

}  // namespace ridge
