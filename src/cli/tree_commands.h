#pragma once

#include "cli/file_batch.h"

namespace ridge {

// Removes the directory `root` and all below it as a job on the servers, and reports the result of each
// entry. The job is cancelled when the batch stops.
Task<> remove_directory_tree(FileBatch& batch, const StoreEntry& root, bool should_ignore_missing);

}  // namespace ridge
