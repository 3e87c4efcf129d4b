#pragma once

// The rules that order changes of a file's contents with the writes that mounts have buffered
// (docs/leases.md#range-leases). Each function runs in a request's transaction, before its writes. After
// kBusy the shard runs the request's body again once a lease has ended.

#include "meta/shard.h"
#include "protocol/file_messages.h"

namespace ridge {

// Returns kBusy until no other session has a lease that overlaps `range`.
Status recall_range_leases(Shard& shard, RequestContext& context, InodeId inode_id, ByteRange range);

// The same for a commit without a lease. One whose lease has ended gets kIo if it could undo another change.
Status check_commit_order(Shard& shard, RequestContext& context, const Inode& inode,
                          const CommitWriteRequest& request);

// The session is alive. A later leader must know that it has the file open.
Result<LeaseRangeReply> lease_range(Shard& shard, RequestContext& context, const LeaseRangeRequest& request);

}  // namespace ridge
