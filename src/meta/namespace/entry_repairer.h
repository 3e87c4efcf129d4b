#pragma once

#include "meta/namespace/ancestor_copies.h"
#include "meta/namespace/inode_lifetime.h"
#include "meta/namespace/participant.h"
#include "meta/namespace/partitioner.h"
#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"
#include "runtime/task_group.h"

namespace ridge {

// An override can discard one shard's half of a rename or link, which leaves an entry that the inode does not
// record, or its part of a partitioning. So an overridden shard makes every shard check its partitions, and
// its entries of other shards' inodes. Until that scan has finished, requests repair each such entry before
// they use it.
//
// The overridden shard serves no request until every shard has started its scan, and deletes no unlinked file
// until every shard has finished it.
class EntryRepairer {
 public:
  // Resumes the work of earlier terms. Construct it outside any transaction.
  EntryRepairer(Shard& shard, Coordinator& coordinator, Partitioner& partitioner, Participant& participant,
                InodeLifetime& lifetime, AncestorCopies& ancestor_copies);

  Task<Result<EmptyReply>> handle_start_repair(const Identity& identity, StartEntryRepairRequest request);
  Task<Result<GetEntryRepairStateReply>> handle_get_state(const Identity& identity,
                                                          GetEntryRepairStateRequest request);
  Task<Result<EmptyReply>> handle_repair_partitions(const Identity& identity,
                                                    RepairPartitionsRequest request);

  bool is_scan_pending() const { return is_scan_pending_; }
  // These two return kBusy if the request must be retried, because an entry was not recorded or its
  // inode's shard did not answer.
  Task<Status> repair_name(Link link);
  Task<Status> repair_page(InodeId directory_id, const DirectoryPage& page);

 private:
  bool is_remote(EntryRecord entry) const;
  EntryRecord load_entry(const Link& link);
  Task<> resolve_override();
  Task<> start_remote_scans(std::vector<ShardId> shard_ids);
  Task<> start_remote_scan(ShardId shard_id);
  Task<> wait_for_remote_scan(ShardId shard_id);
  void refuse_requests();
  Task<> run_scans();
  // Continues after an error, and returns the last one.
  Task<Status> repair_all_partitions();
  // Continues after an error, and returns one of the errors: kRefused only if there is no other.
  Task<Status> repair_entries(std::string prefix);
  Task<Status> repair_partition(InodeId directory_id);
  // For a directory that no longer exists. `ridge fsck` gives new names to the inodes of its entries.
  Status erase_partition(InodeId directory_id);
  Task<Status> repair_entry(LostLink entry);
  Task<Status> repair_requested_entry(LostLink entry);
  Task<Result<bool>> is_unrecorded(LostLink entry);
  Task<Status> request_repair(LostLink entry);

  Shard& shard_;
  Coordinator& coordinator_;
  Partitioner& partitioner_;
  Participant& participant_;
  InodeLifetime& lifetime_;
  AncestorCopies& ancestor_copies_;
  absl::btree_set<ShardId> unnotified_shard_ids_;  // They may not know of this shard's override.
  bool is_scan_pending_ = false;
  uint64_t request_count_ = 0;  // Of StartEntryRepairRequests in this term.
  TaskGroup tasks_;
};

}  // namespace ridge
