#pragma once

#include "layout/cluster_map.h"

namespace ridge {

bool has_down_target(const ClusterMap& map);

// True if no target of `earlier` has another state in `later`, or may have lost blobs since.
bool has_same_readable_blobs(const ClusterMap& earlier, const ClusterMap& later);
// The same, but it ignores that a target went down.
bool has_same_intact_blobs(const ClusterMap& earlier, const ClusterMap& later);

}  // namespace ridge
