#pragma once

// The placement rule for copies whose layers differ. placement.h compares only layers of one generation.

#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

// True if one failure domain holds the same bytes of two current copies without nosync, and only a fold can
// separate them. A mirror that leaves its pool counts only if the chunk would not survive that domain's loss.
bool has_overlapping_copies(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

// True if the chunk has overlapping copies or misplaced blobs. It is then not protected.
bool violates_placement_rule(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

}  // namespace ridge
