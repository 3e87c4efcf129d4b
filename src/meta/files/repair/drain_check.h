#pragma once

#include "meta/files/file_state.h"

namespace ridge {

// Searches the TargetIndex for intact blobs on draining targets, so that the removal of a server does not
// depend on chunk flags or on the resync queue. It stops at the first step that finds any, makes their files
// runnable, and returns the number of those files.
Task<uint64_t> requeue_undrained_files(FileState& state);

}  // namespace ridge
