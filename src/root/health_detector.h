#pragma once

#include <array>
#include <boost/circular_buffer.hpp>
#include <map>
#include <string>

#include "base/units.h"
#include "layout/cluster_map.h"

namespace ridge {

// What the last probe showed about a target that is up.
struct HealthSample {
  Duration probe_latency{};
  Duration disk_latency{};  // The age of its oldest disk operation.
  bool is_disk_active = false;
  bool has_lost_root = false;
};

struct HealthVerdict {
  TargetHealth health = TargetHealth::kHealthy;
  std::string reason;
};

// Decides which of the targets that are up are slow or half-connected, by the rules of docs/cluster.md. It
// has no I/O and no clock: time is counted in rounds, of a second each.
class HealthDetector {
 public:
  // Call it once in each round. `health` is the target's state in the map, which a new leader starts from.
  void add_sample(TargetId id, TargetHealth health, const HealthSample& sample,
                  PoolId pool_id = kDefaultPool);
  void remove_target(TargetId id) { targets_.erase(id); }
  // Records that the process `reporter_id` cannot reach the target.
  void add_report(TargetId id, uint64_t reporter_id);
  void finish_round();
  HealthVerdict get_verdict(TargetId id) const;

 private:
  struct Report {
    uint64_t reporter_id = 0;
    uint64_t expiry_round = 0;
  };

  struct History {
    boost::circular_buffer<HealthSample> samples;
    std::array<Report, 2> reports;  // Of the two most recent reporters.
    HealthVerdict verdict;
    uint64_t verdict_expiry_round = 0;
    uint64_t hold_round_count = 0;
    PoolId pool_id{};
  };

  struct PeerLatencies {
    std::optional<Duration> disk;
    std::optional<Duration> probe;
  };

  PeerLatencies get_peer_latencies(PoolId pool_id) const;
  // Returns the upper quartile of the pool's mean latencies, or nullopt if fewer than two have samples.
  std::optional<Duration> get_peer_latency(PoolId pool_id, Duration HealthSample::* latency,
                                           bool requires_activity) const;
  bool is_reported(const History& history) const;
  void update_verdict(History& history, HealthVerdict verdict) const;

  std::map<TargetId, History> targets_;
  uint64_t round_ = 0;
};

}  // namespace ridge
