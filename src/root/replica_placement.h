#pragma once

#include <vector>

#include "base/ids.h"

namespace ridge {

// The replicas of each group, by shard id. The first of each list is the preferred leader.
using ReplicaLists = std::vector<std::vector<MetaNodeId>>;

struct PlacementGoal {
  std::vector<MetaNodeId> eligible_nodes;  // Sorted, and not empty.
  uint32_t replica_count = 0;
  uint32_t thread_count = 0;
  // Eligible nodes that lose their replicas first in a group that shrinks, and get new ones last.
  std::vector<MetaNodeId> down_nodes;
};

// Returns `lists` after few moves, such that each group has goal.replica_count eligible nodes if there are
// that many, and the counts of replicas and of preferred leaders are even. A replica on a node that is not
// eligible stays only if no eligible node can take it, because a group must not shrink during an outage.
ReplicaLists plan_replicas(ReplicaLists lists, const PlacementGoal& goal);

}  // namespace ridge
