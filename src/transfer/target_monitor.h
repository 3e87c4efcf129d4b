#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace ridge {

// What one process has recently seen of the targets, ahead of the cluster map.
class TargetMonitor {
 public:
  void record_failure(TargetId target_id);
  // Like a failure, but the suspicion lasts twice as long after each relapse, because a disk that is avoided
  // looks healthy.
  void record_slowness(TargetId target_id);
  // True for a short time after a failure. Suspect targets are tried last.
  bool is_suspect(TargetId target_id) const;
  std::vector<TargetId> list_suspects(size_t max_count) const;
  // A server that does not answer at all may have failed with its whole domain. For a short time, writes
  // prefer the other domains of their placement group.
  void record_silence(DomainId domain_id);
  bool is_domain_suspect(DomainId domain_id) const;

  void record_read(uint64_t byte_count, Duration latency);
  // Returns how long to wait for a read of `byte_count` bytes before asking another source too.
  Duration get_hedge_delay(uint64_t byte_count) const;
  // Takes `byte_count` from the budget for hedged reads, or returns false. Completed reads refill it slowly,
  // so hedging cannot multiply the load of a cluster that is slow because it is busy.
  bool take_hedge_budget(uint64_t byte_count);

 private:
  struct Suspicion {
    TimePoint end_time = TimePoint::min();
    Duration slow_period{};  // Of the last record_slowness().
  };

  absl::flat_hash_map<TargetId, Suspicion> suspicions_;
  absl::flat_hash_map<DomainId, TimePoint> domain_suspicion_end_times_;
  Duration mean_read_latency_ = 20ms;
  int64_t hedge_debt_bytes_ = 0;
};

}  // namespace ridge
