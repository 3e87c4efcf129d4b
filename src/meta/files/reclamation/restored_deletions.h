#pragma once

#include "meta/files/file_state.h"

namespace ridge {

// Leaves the blobs of the deletions that were under way in a restored or overridden shard to garbage
// collection, which waits for ChangeLogState::newer_blob_retention. A backup of another incarnation may have
// those files. Call it before the shard serves requests. It is idempotent.
Task<> defer_restored_deletions(FileState& state);

}  // namespace ridge
