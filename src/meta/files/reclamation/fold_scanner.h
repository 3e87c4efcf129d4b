#pragma once

#include "meta/files/file_state.h"
#include "runtime/task_group.h"

namespace ridge {

// Returns the space of overwritten bytes once a target is nearly full, by queueing their chunks for a fold.
class FoldScanner {
 public:
  explicit FoldScanner(FileState& state);

  // True if folds that no scan has queued yet may free space.
  bool may_free_space() const { return scanned_sequence_ != state_.chunks.get_foldable_sequence(); }

 private:
  Task<> run_scans();
  // Advances `cursor`, which is empty at the end.
  void recheck_next_chunks(std::string& cursor);

  FileState& state_;
  // ChunkTable::get_foldable_sequence() at the start of the last scan. Absent if chunks may await another.
  std::optional<uint64_t> scanned_sequence_;
  TaskGroup tasks_;
};

}  // namespace ridge
