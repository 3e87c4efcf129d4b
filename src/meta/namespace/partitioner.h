#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/namespace/coordinator.h"
#include "meta/namespace/name_reservations.h"
#include "runtime/task_group.h"

namespace ridge {

// Partitions this shard's directories over all shards once they are large.
//
// Partitioning is one cross-shard transaction that moves the entries, while the directory is locked. The
// inodes stay where they are.
class Partitioner {
 public:
  Partitioner(Shard& shard, Coordinator& coordinator, const NameReservations& name_reservations);

  // An entry of the directory has changed.
  void record_change(const Inode& directory, SessionId session_id);
  // Partitions a directory of this shard. After an override, some or all of its partitions may exist. While
  // the shard's entry scan is pending, it returns kBusy unless `are_entries_repaired`, because the shards
  // that get the entries may have finished their scans.
  Task<Status> create_partitions(InodeId directory_id, bool are_entries_repaired);

 private:
  struct Candidate {
    SessionId last_session_id{};
    uint32_t session_switch_count = 0;
    TimePoint next_attempt_time;
  };

  Task<> run_attempt(InodeId directory_id);
  Status check_no_entry_scan();
  Task<Status> check_shards_available(InodeId directory_id);
  Task<Status> partition_directory(InodeId directory_id, bool are_entries_repaired);
  Task<Status> partition_locked_directory(InodeId directory_id, bool are_entries_repaired);
  // Returns the keys of the entries that leave this shard.
  std::vector<std::string> plan_partitions(Plan& plan, Inode& directory);

  Shard& shard_;
  Coordinator& coordinator_;
  const NameReservations& name_reservations_;
  absl::flat_hash_map<InodeId, Candidate> candidates_;
  size_t attempt_count_ = 0;  // In progress.
  TaskGroup tasks_;
};

}  // namespace ridge
