#pragma once

#include <memory>

#include "meta/files/file_state.h"
#include "runtime/task_group.h"

namespace ridge {

// Returns `map` with the `unreachable_target_ids` that are up marked as down.
ClusterMap mark_targets_down(ClusterMap map, std::span<const TargetId> unreachable_target_ids);

TargetSet list_targets(const ClusterMap& map, TargetState state);

// True if a blob of a mirror cannot be read, and the chunk is unreadable or would not survive another loss.
bool is_exposed_by_outage(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map);

// Counts what the targets that are down do to the shard's files, which the stored flags ignore. A scan of
// their files runs in the background, and outlives the request that started it. The result of a long scan
// answers later requests for the same targets, so that such scans take a small share of the thread.
class OutageCounter {
 public:
  explicit OutageCounter(FileState& state) : state_(state) {}

  // The result is partial if the scan has not ended at `deadline`.
  Task<OutageCounts> count_outages(std::span<const TargetId> unreachable_target_ids, TimePoint deadline);

 private:
  struct Scan;

  Task<> run_scan(std::shared_ptr<Scan> scan);

  FileState& state_;
  std::shared_ptr<Scan> scan_;  // The latest.
  TaskGroup tasks_;
};

}  // namespace ridge
