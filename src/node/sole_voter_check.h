#pragma once

#include "node/meta_directory.h"

namespace ridge {

// For the node of a cluster that was formatted with one metadata node. If `meta_addresses` has more now, its
// disk may be a copy from before they joined. So the replicas of this thread that have never had another
// voter lead only after a majority of the configured nodes has answered, and none knows other voters.
//
// It suspends those replicas before it returns, so call it before the first tick of `host`. The task resumes
// them.
Task<> check_sole_voters(const MetaNodeOptions& options, const MetaIdentity& identity, uint32_t thread_index,
                         ReplicaHost& host);

}  // namespace ridge
