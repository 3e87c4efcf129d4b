#pragma once

// Decides from their ancestors which files are in a directory tree.

#include "base/inode_set.h"
#include "meta/shard.h"
#include "protocol/tree_wait_messages.h"

namespace ridge {

// Returns those of the shard's inodes that have a name below `root_id`. Concurrent renames do not hide a file
// that stays in the tree. The reads of this shard may be uncommitted.
Task<Result<std::vector<TreeFile>>> locate_tree_files(Shard& shard, const Caller& caller, InodeId root_id,
                                                      std::vector<InodeId> inode_ids);

// Returns an entry for each of the shard's inodes and each of `root_ids` above it that `caller` can
// reach. It may miss a file that is renamed meanwhile. The reads of this shard may be uncommitted.
Task<Result<std::vector<ExposedFile>>> locate_exposed_files(Shard& shard, const Caller& caller,
                                                            const InodeSet& root_ids,
                                                            std::vector<InodeId> inode_ids);

Task<Result<GetNamedInodeRequest::Reply>> handle_get_named_inode(Shard& shard, const Identity& identity,
                                                                 GetNamedInodeRequest request);

}  // namespace ridge
