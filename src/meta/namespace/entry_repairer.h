#pragma once

#include "meta/namespace/partitioner.h"
#include "meta/namespace/peer_messages.h"
#include "meta/shard.h"
#include "runtime/task_group.h"

namespace ridge {

// An override can discard one shard's half of a rename or link, which leaves an entry that the inode does not
// record, or its part of a partitioning. So an overridden shard makes every shard check its partitions, and
// its entries of other shards' inodes. Until that scan has finished, requests repair each such entry before
// they use it.
class EntryRepairer {
 public:
  // Resumes the work of earlier terms. Construct it outside any transaction.
  EntryRepairer(Shard& shard, Partitioner& partitioner);

  Task<Result<EmptyReply>> handle_start_repair(const Identity& identity, StartEntryRepairRequest request);
  Task<Result<EmptyReply>> handle_repair_partitions(const Identity& identity,
                                                    RepairPartitionsRequest request);

  bool is_scan_pending() const { return is_scan_pending_; }
  // These two return kBusy if the request must be retried, because an entry was not recorded. They leave an
  // entry as it is if its inode's shard does not answer.
  Task<Status> repair_name(Link link);
  Task<Status> repair_page(InodeId directory_id, const DirectoryPage& page);

 private:
  bool is_remote(EntryRecord entry) const;
  Task<> notify_shards();
  Task<> notify_shard(ShardId shard_id);
  Task<> run_scans();
  // These two return false if something could not be checked or repaired.
  Task<bool> repair_all_partitions();
  Task<bool> repair_entries(std::string prefix);
  Task<Status> repair_partition(InodeId directory_id);
  // For a directory that no longer exists. `ridge fsck` gives new names to the inodes of its entries.
  Status erase_partition(InodeId directory_id);
  Task<Status> repair_entry(LostLink entry);
  Task<Status> repair_requested_entry(LostLink entry);
  Task<Result<bool>> is_unrecorded(LostLink entry);
  Task<Status> request_repair(LostLink entry);

  Shard& shard_;
  Partitioner& partitioner_;
  bool is_scan_pending_ = false;
  uint64_t request_count_ = 0;  // Of StartEntryRepairRequests in this term.
  TaskGroup tasks_;
};

}  // namespace ridge
