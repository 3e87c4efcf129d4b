#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "client/namespace/namespace_client.h"
#include "protocol/owner_watch_messages.h"

namespace ridge {

// Receives other clients' changes of the owners of directories, FIFOs and devices
// (protocol/owner_watch_messages.h). Cancel all calls before destroying it.
class OwnerWatches {
 public:
  // Another client's change of a watched owner returns only after `refresh_owner` has finished.
  OwnerWatches(ShardCaller& caller, NamespaceClient& names, std::function<Task<>(InodeId)> refresh_owner);

  // The owner of an inode that is not watched may have changed whenever this value has.
  uint64_t get_change_count() const { return change_count_; }
  // Call it before add_watch(). It needs a request only if no inode has been watched for some time, and waits
  // for at most kMailboxTimeout.
  Task<> open_mailbox();
  // The client has just read the inode. Neither call sends anything.
  void add_watch(InodeId inode_id) { ++reference_counts_[inode_id]; }
  void remove_watch(InodeId inode_id);
  // Call it after add_watch() if the client has not read the inode.
  Task<> renew_watch(InodeId inode_id);
  // Spares the next change a wait for this client.
  Task<> close_mailbox();

 private:
  Task<> poll_mailbox();
  Task<> renew_watches();
  Task<> renew_shard_watches(RenewOwnerWatchesRequest request);
  Task<> refresh_inodes(std::vector<InodeId> inode_ids);
  Task<> refresh_inode(InodeId inode_id);
  ShardId get_mailbox_shard_id() const;

  ShardCaller& caller_;
  std::function<Task<>(InodeId)> refresh_owner_;
  absl::btree_map<InodeId, uint32_t> reference_counts_;
  uint64_t change_count_ = 0;
  uint64_t mailbox_id_ = 0;
  TimePoint open_deadline_;
  TimePoint last_use_time_;
  Condition mailbox_opened_;
  // Fewer than the helper threads of a mount, which the recalls of files need too.
  Semaphore refresh_permits_{4};
  TaskGroup polling_;
  TaskGroup renewal_;
};

}  // namespace ridge
