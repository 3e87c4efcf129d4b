#pragma once

#include <absl/cleanup/cleanup.h>

#include <span>
#include <vector>

#include "layout/cluster_map.h"
#include "transfer/target_monitor.h"

namespace ridge {

// Chooses the targets of one process's new blobs (journal/150-scaling-and-sticky-placement.md).
//
// It walks through a random order of the targets, weighted by free space, and stays with each for a few
// megabytes: a visit. That makes group commits large and bounds connections. It skips a target while many of
// its own puts are pending there, so a writer with a large window uses several targets at a time.
class TargetSelector {
 public:
  // Returns up to `count` writable targets in distinct domains, best first. They point into `map`.
  std::vector<const TargetInfo*> list_candidates(const ClusterMap& map, size_t count,
                                                 std::span<const TargetId> excluded_target_ids,
                                                 std::span<const TargetId> preferred_target_ids = {});
  // True if a candidate takes part in the present round, and few of this writer's puts are pending there.
  bool is_ready(TargetId target_id);
  bool is_visited(TargetId target_id) const;
  // Records that the candidate `target` takes one of `unit_count` units of `unit_size` bytes.
  void record_placement(const TargetInfo& target, size_t unit_count, uint64_t unit_size);
  // Counts `byte_count` bytes as pending on a candidate until the result is destroyed.
  [[nodiscard]] auto track_pending_put(TargetId target_id, uint64_t byte_count) {
    get_pending_bytes(target_id) += byte_count;
    return absl::Cleanup([=, this] { get_pending_bytes(target_id) -= byte_count; });
  }
  void record_failure(TargetId target_id) { monitor_.record_failure(target_id); }
  TargetMonitor& get_monitor() { return monitor_; }

 private:
  struct Visit {
    TargetId target_id{};
    uint64_t placed_bytes = 0;
  };

  void shuffle_targets(const ClusterMap& map);
  uint64_t& get_pending_bytes(TargetId target_id) { return pending_bytes_[to_integer(target_id) - 1]; }

  TargetMonitor monitor_;
  std::vector<TargetId> order_;  // Every target of the map.
  size_t selected_count_ = 0;    // The length of the prefix of `order_` that this round walks through.
  size_t cursor_ = 0;            // The index in `order_` of the next target to visit.
  std::vector<Visit> visits_;    // In progress, oldest first. At most one for each target.
  std::vector<uint64_t> pending_bytes_;  // Indexed like ClusterMap::targets.
};

}  // namespace ridge
