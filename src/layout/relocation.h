#pragma once

// The preferences of placement: a blob belongs in the pool of its mirror, and in the placement group that
// holds the most units of its generation in that pool. Any other blob is displaced. It still protects its
// file.

#include "layout/resync_plan.h"

namespace ridge {

// More units of one generation and pool than this need not fit in one placement group.
inline constexpr size_t kMaxGroupedUnitCount = 24;

// True if an intact blob of a current copy is displaced.
bool has_displaced_blobs(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

// Returns a plan that moves some displaced blobs to where they belong, or an empty one if no target accepts
// any. Only a return to its pool may put a blob into a failure domain that its generation uses, and no move
// lowers the fault tolerance.
ResyncPlan plan_relocation(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

}  // namespace ridge
