#pragma once

#include "node/meta_directory.h"

namespace ridge {

// Runs one thread of a metadata node on the calling runtime. It returns only with an error; cancel it to stop
// it. The arguments outlive the task.
// After a disk error it reopens its log and store. If they are damaged, it has them rebuilt.
Task<Status> run_meta_thread(const MetaNodeOptions& options, const MetaDirectory& directory,
                             uint32_t thread_index, StoreOpener open_store, bool should_verify_store = false);

}  // namespace ridge
