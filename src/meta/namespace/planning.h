#pragma once

// The reads that planners make, on this shard or another, and the changes that several operations share.
// Nothing that they read is trusted: each change states what it expects.

#include "meta/namespace/namespace.h"

namespace ridge {

// Reads the request's own name, and records it in the plan. Returns kWrongShard if it is not on this shard.
Result<InspectEntryReply> inspect_own_entry(Namespace& services, Plan& plan, const Link& link);
// Reads a name on any shard.
Task<Result<InspectEntryReply>> inspect_entry(Namespace& services, Plan& plan, const Link& link);
Task<Result<Attributes>> inspect_inode(Namespace& services, Plan& plan, InodeId inode_id);
// True if the directory `expected_id` still exists, and is not the inode of `inspection`. False for zero.
Task<Result<bool>> has_directory_moved(Namespace& services, Plan& plan, InodeId expected_id,
                                       const InspectEntryReply& inspection);
Task<Result<InspectEntryReply>> handle_inspect_entry(Namespace& services, const Identity& identity,
                                                     InspectEntryRequest request);

// Returns the shard of a name that has been inspected.
ShardId get_entry_shard(const Namespace& services, const Link& link, const InspectEntryReply& inspection);

// Makes the name refer to `new_entry`, which may not exist. The inodes on both sides need their own changes.
void plan_entry_change(const Namespace& services, Plan& plan, const Link& link,
                       const InspectEntryReply& inspection, EntryRecord new_entry);
// Takes the name from the inode that has it, if any. A directory must be empty, and is removed.
Task<Status> plan_unlinking(Namespace& services, Plan& plan, const Link& link,
                            const InspectEntryReply& inspection);

}  // namespace ridge
