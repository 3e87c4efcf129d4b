#pragma once

#include "node/meta_directory.h"

namespace ridge {

// The disk of a sole voter may be a copy from before other nodes joined its group. So if `meta_addresses` has
// other nodes, the sole voters of this thread lead only after a majority of the configured nodes has
// answered, and none has a newer replica with other voters.
//
// It suspends those replicas before it returns, so call it before the first tick of `host`. The task resumes
// them.
Task<> check_sole_voters(const MetaNodeOptions& options, const MetaIdentity& identity, uint32_t thread_index,
                         ReplicaHost& host);

}  // namespace ridge
