#pragma once

// Discards the damaged store and log of one thread of a metadata node. The leaders of its groups then send it
// snapshots, and the restart rule treats it as an old disk (docs/replication.md). Both functions retry after
// disk errors.

#include "node/meta_directory.h"

namespace ridge {

// Records durably that the thread's data must not be used again.
Task<> mark_thread_damaged(const MetaNodeOptions& options, uint32_t thread_index, std::string reason);

// Does nothing unless the thread is marked. Otherwise it waits until each of the thread's groups works
// without this node, and then removes the data and the mark. Fails with kCorrupt if no other node is
// configured.
Task<Status> discard_damaged_data(const MetaNodeOptions& options, uint32_t thread_index);

}  // namespace ridge
