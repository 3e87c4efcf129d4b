#pragma once

// The part of a resync plan that writes layers and parity.
//
// The placement rule compares layers of one generation. So the current copies of a chunk are kept aligned:
// their layers have the same generations, and a merge covers the same layers in each. The copies that a
// conversion moves to another pool are left out. If that or a fault leaves an overlap (overlap.h), all are
// folded.

#include "layout/resync_plan.h"

namespace ridge {

// True if the data mirror has a current copy, or the parity mirror covers each layer of one.
bool is_current_in_chunk(const Chunk& chunk, const Mirror& mirror);

// True if a mirror without nosync is not current in `chunk`.
bool is_chunk_stale(const FileLayout& layout, const Chunk& chunk);

// True if `plan` replaces several layers of a current copy, or one with hidden bytes.
bool is_merge(const Chunk& chunk, const ResyncPlan& plan);

// Returns a plan without replacements. It rewrites as few layers as the stale copies and the merge rule
// allow, or all if `should_rewrite` is set.
ResyncPlan plan_copies(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                       const ResyncScope& scope, bool should_rewrite = false);

}  // namespace ridge
