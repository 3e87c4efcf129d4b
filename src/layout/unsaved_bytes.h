#pragma once

// Release 0.4.0 marked the bytes of a failed save as lost. That alone must not block a maintenance.

#include "layout/chunk.h"
#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

// True if a stored blob of the chunk is unavailable or draining, or if `needs_redundancy` and its saved bytes
// lack the redundancy of `layout`.
bool blocks_maintenance(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                        bool needs_redundancy);

}  // namespace ridge
