#pragma once

#include "meta/files/file_state.h"

namespace ridge {

// Sends the shard's target count to the root group after each override of that group, which assigns no target
// id until all shards have reported. Runs until it is cancelled.
Task<> report_target_counts(FileState& state);

}  // namespace ridge
