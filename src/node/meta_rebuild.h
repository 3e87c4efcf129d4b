#pragma once

// Replaces the damaged store or log of one thread of a metadata node. The leaders of its groups then send it
// snapshots (docs/replication.md). All functions retry after disk errors.

#include "node/meta_directory.h"

namespace ridge {

// Records durably that the thread's store must not be used again.
Task<> mark_thread_damaged(const MetaNodeOptions& options, uint32_t thread_index, std::string reason);

// Empties the store directory of a marked thread, and removes the mark. With an intact log it moves the store
// aside at once. With a damaged log it waits until each of the thread's groups works without this node, and
// removes both. Returns true while a store that was moved aside exists. Fails with kCorrupt if the thread is
// marked and no other node is configured.
Task<Result<bool>> replace_damaged_data(const MetaNodeOptions& options, uint32_t thread_index);

// Removes the store that was moved aside, once each of the thread's groups serves requests. Call it after
// ReplicaHost::open() has succeeded with `is_store_replaced`.
Task<> remove_damaged_store(const MetaNodeOptions& options, uint32_t thread_index);

}  // namespace ridge
