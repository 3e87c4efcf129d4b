#pragma once

#include "meta/files/file_state.h"

namespace ridge {

// Brings a restored shard's files to the layouts that the change log has for their contents. It waits while
// the targets that cannot be read may hold the end of the log. Nothing else may use the shard meanwhile. A
// later term can repeat it.
Task<> replay_change_log(FileState& state);

}  // namespace ridge
