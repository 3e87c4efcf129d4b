#pragma once

#include <span>
#include <vector>

#include "layout/cluster_map.h"
#include "transfer/target_monitor.h"

namespace ridge {

// Chooses the targets of one process's new blobs. It is sticky: it walks through a random order of the
// targets, weighted by free space, and stays with the same few until they have taken a few megabytes. That
// makes group commits large, bounds connections, and limits the files that one failure touches.
class TargetSelector {
 public:
  // Returns up to `count` writable targets in distinct domains, best first. They point into `map`.
  std::vector<const TargetInfo*> list_candidates(const ClusterMap& map, size_t count,
                                                 std::span<const TargetId> excluded_target_ids);
  // Accounts for `byte_count` bytes on each of the `target_count` best targets, of which `target` is one.
  void record_placement(const TargetInfo& target, size_t target_count, uint64_t byte_count);
  void record_failure(TargetId target_id) { monitor_.record_failure(target_id); }

 private:
  void shuffle_targets(const ClusterMap& map);

  TargetMonitor monitor_;
  std::vector<TargetId> order_;  // Every target of the map.
  size_t selected_count_ = 0;    // The length of the prefix of `order_` that this round walks through.
  size_t cursor_ = 0;
  uint64_t placed_bytes_ = 0;
};

}  // namespace ridge
