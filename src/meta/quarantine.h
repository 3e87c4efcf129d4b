#pragma once

// A file whose records fail a check is quarantined: its contents fail with kCorrupt, background work skips
// it, and fsck reports it. Its records and blobs stay until it is removed. See "Inconsistent records" in
// docs/replication.md.

#include <string_view>

#include "base/ids.h"

namespace ridge {

// The inode whose records the present transaction has read last, or zero.
inline thread_local InodeId last_read_inode_id{};

// Reports the inconsistency. It applies to the shard of the current TaskDomain.
void quarantine_inode(InodeId inode_id, std::string_view reason);

}  // namespace ridge
