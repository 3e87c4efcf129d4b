#pragma once

// The steps of a conversion, for `ridge mirror convert` and for lifecycle rules.

#include <optional>
#include <vector>

#include "layout/cluster_map.h"
#include "layout/file_layout.h"
#include "protocol/mirror_messages.h"

namespace ridge {

struct ConversionOptions {
  bool is_dry_run = false;
  bool should_keep_sync_mode = false;
  bool should_keep_pools = false;    // Those of the first data mirrors. Further ones join the last.
  bool should_keep_mirrors = false;  // Their number and parity.
};

// The mirrors without nosync that a conversion gives a file.
struct ConversionGoal {
  struct DataMirror {
    PoolId pool_id{};
    Geometry geometry;
  };

  std::vector<DataMirror> mirrors;
  std::optional<SyncMode> sync_mode;            // If unset, it stays.
  std::vector<uint32_t> initial_parity_counts;  // Of each data mirror before the conversion, descending.
};

// How a file reaches a ConversionGoal. The removals are safe once the additions are in sync.
struct ConversionPlan {
  std::vector<MirrorChange> additions;
  std::vector<MirrorChange> removals;
  // Set if the old and the new mirrors cannot be placed together, but can replace each other one at a time.
  // It is the next step: a single addition, or a removal that is already safe.
  std::optional<MirrorChange> incremental_step;
  // Set if the goal keeps a mirror that an unfinished conversion replaces. This first step ends that
  // conversion, after which the layout no longer tells the mirror count from before it. So plan the later
  // steps for `goal`.
  std::optional<MirrorChange> reset_step;
  ConversionGoal goal;

  size_t get_step_count() const { return additions.size() + removals.size() + reset_step.has_value(); }
  bool empty() const { return get_step_count() == 0; }
  // The plan is not empty.
  const MirrorChange& get_next_step() const {
    if (reset_step) return *reset_step;
    return incremental_step ? *incremental_step : (additions.empty() ? removals : additions).front();
  }
};

// Takes the settings that `options` keep from `layout`, without the mirrors that an unfinished conversion has
// added. Returns kRefused if the goal cannot be placed.
Result<ConversionGoal> make_conversion_goal(FileLayout layout, Policy policy,
                                            const ConversionOptions& options, const ClusterMap& map);

// Reuses the data mirrors that are in the pools of `goal` as far as it can, and leaves those with nosync
// alone. Returns kRefused if it would have to delete a parity mirror with nosync.
Result<ConversionPlan> plan_conversion(const FileLayout& layout, const ConversionGoal& goal,
                                       const ClusterMap& map);

}  // namespace ridge
