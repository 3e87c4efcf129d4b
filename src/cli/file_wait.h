#pragma once

#include "cli/file_batch.h"

namespace ridge {

// `ridge resync wait PATH...`. It returns once all files are protected at the same time, or have failed.
Task<Status> wait_for_files(FileBatch& batch);

}  // namespace ridge
