#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/real/unique_descriptor.h"
#include "runtime/runtime.h"

namespace ridge {

// A child process that drops the kernel's cached pages if the mount's process does not run when their content
// leases expire, and when it ends (journal/bugs/m1-paused-mount.md).
class PageWatchdog {
 public:
  struct SharedState;

  // Call it early, because the child keeps a copy of the memory of the process.
  static Result<std::unique_ptr<PageWatchdog>> start_process();
  PageWatchdog() = default;
  PageWatchdog(const PageWatchdog&) = delete;
  ~PageWatchdog();

  // Gives the child the connection of `descriptor`, which then stays open until stop_process().
  // Returns the clone of `descriptor` that both processes share.
  Result<int> attach_connection(int descriptor);
  // Starts another child if the last one has ended, or could not be started.
  void restart_ended_process();
  // Waits for the child. All requests that the mount has read must have their replies.
  void stop_process();

  // Returns the index of a new entry for a file with cached pages.
  Result<size_t> add_file(InodeId inode_id);
  void remove_file(size_t index);
  // Call it before the kernel gets pages that end at `end_offset`.
  void record_pages(size_t index, uint64_t end_offset);
  // The child drops the pages of all files at `deadline`, unless it has been replaced.
  void set_deadline(TimePoint deadline);
  TimePoint get_deadline() const;

 private:
  Status fork_child();

  SharedState* state_ = nullptr;
  std::vector<size_t> free_indexes_;
  UniqueDescriptor device_;
  UniqueDescriptor lifetime_pipe_;  // The child exits when it is closed.
  pid_t child_id_ = 0;
};

}  // namespace ridge
