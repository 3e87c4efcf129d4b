#pragma once

#include "meta/files/file_state.h"
#include "runtime/task_group.h"

namespace ridge {

// Runs the passes of MapTracker: finds the chunks of the targets that changed, asks restarted targets for
// their blobs, and derives the chunks' flags again, which queues their repair. A new leader resumes a pass.
class HealthScanner {
 public:
  explicit HealthScanner(FileState& state);

 private:
  struct ChunkCheck;

  Task<> complete_target_index();
  Task<> run_passes(MapTracker::PassKind kind);
  // Returns false if a target could not be asked.
  Task<bool> run_pass(MapTracker::PassKind kind, MapTracker::Pass pass);
  void recheck_chunks(Transaction& transaction, std::span<const ChunkCheck> checks);

  FileState& state_;
  TaskGroup tasks_;
};

}  // namespace ridge
