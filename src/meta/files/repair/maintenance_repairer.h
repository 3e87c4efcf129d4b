#pragma once

#include "meta/files/resync/chunk_resyncer.h"
#include "runtime/task_group.h"

namespace ridge {

// While any server is in maintenance, rebuilds the unavailable blobs of each stripe that has no redundancy
// left. The stored flags ignore targets that are down, so it scans the chunks of those targets: at once when
// any target changes its state, and otherwise at growing intervals. It stores nothing, so a new leader scans
// from the start.
class MaintenanceRepairer {
 public:
  MaintenanceRepairer(FileState& state, ChunkResyncer& resyncer);

 private:
  // Differs after each change of a target's state, and after each start or end of a maintenance.
  std::pair<uint64_t, uint64_t> get_version();
  // Returns the targets that are down, or none if no server is in maintenance.
  Task<Result<TargetSet>> list_scanned_targets();
  Task<> run_scans();
  Task<> scan_targets(TargetSet target_ids);
  Task<> repair_chunk(InodeId inode_id, ChunkIndex index, std::vector<TargetId> target_ids);

  FileState& state_;
  ChunkResyncer& resyncer_;
  TaskGroup tasks_;
};

}  // namespace ridge
