#pragma once

#include <array>

#include "cluster/connection.h"
#include "meta/open_table.h"
#include "protocol/owner_watch_messages.h"
#include "replica/transaction.h"

namespace ridge {

// The sessions that watch the owners of this shard's inodes (protocol/owner_watch_messages.h). While the
// table may be incomplete, after a failover or an overflow, every mailbox gets each change.
class OwnerWatchTable {
 public:
  OwnerWatchTable(Leadership& leadership, ClusterConnection& connection);

  void add_watch(InodeId inode_id, SessionId session_id);
  Task<Result<RenewOwnerWatchesReply>> renew_watches(const Identity& identity,
                                                     RenewOwnerWatchesRequest request);
  // Call it after the change is committed. Returns once the other sessions that watch the inode have
  // refreshed it, or cannot be reached.
  Task<> announce_change(InodeId inode_id, SessionId writer_id);

 private:
  Task<> expire_watches();
  Task<> deliver_change(ShardId shard_id, DeliverOwnerChangeRequest request);

  ClusterConnection& connection_;
  std::array<OpenTable, 2> generations_;  // Each spans kOwnerWatchLifetime. The newer one is first.
  size_t watch_count_ = 0;                // Of the newer generation.
  TimePoint incomplete_until_;
  TaskGroup tasks_;
};

}  // namespace ridge
