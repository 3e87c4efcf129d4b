#pragma once

#include "meta/files/file_state.h"
#include "runtime/task_group.h"

namespace ridge {

// Queues the chunks with colocated blobs for separation whenever another domain starts to accept such blobs.
class ColocationScanner {
 public:
  explicit ColocationScanner(FileState& state);

 private:
  Task<> watch_map();
  Task<> run_scans();

  FileState& state_;
  bool is_scan_due_ = false;
  Condition scan_requested_;
  TaskGroup tasks_;
};

}  // namespace ridge
