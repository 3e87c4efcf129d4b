#pragma once

#include "node/meta_directory.h"

namespace ridge {

// Runs one thread of a metadata node on the calling runtime. It returns only with an error; cancel it to stop
// it. The caller holds the MetaDirectory that `identity` came from, and the arguments outlive the task.
Task<Status> run_meta_thread(const MetaNodeOptions& options, const MetaIdentity& identity,
                             uint32_t thread_index, StoreOpener open_store);

}  // namespace ridge
