#pragma once

#include "node/server_disks.h"

namespace ridge {

// Checks the options, and returns the number of threads for them.
Result<uint32_t> get_storage_thread_count(const StorageServerOptions& options);

// Runs one thread of a storage server on the calling runtime, with the targets whose index modulo the thread
// count is `thread_index`. Cancel it to stop it. `options` outlives the task.
//
// A server with several targets goes on without one that is damaged or unreadable. Its threads share
// `disks`, and one of them fails if no target is left. The task returns only with an error.
Task<Status> run_storage_thread(const StorageServerOptions& options, uint32_t thread_index,
                                ServerDisks& disks);

}  // namespace ridge
