#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/real/unique_descriptor.h"
#include "vfs/page_watchdog.h"

namespace ridge {

// The PageWatchdog as a child process.
class WatchdogProcess final : public PageWatchdog {
 public:
  struct SharedState;

  // Call it early, because the child keeps a copy of the memory of the process.
  static Result<std::unique_ptr<WatchdogProcess>> start_process();
  WatchdogProcess() = default;
  WatchdogProcess(const WatchdogProcess&) = delete;
  ~WatchdogProcess() override;

  // Gives the child the connection of `descriptor`, which then stays open until stop_process().
  // Returns the clone of `descriptor` that both processes share.
  Result<int> attach_connection(int descriptor);
  void restart_ended_process() override;
  // Waits for the child. All requests that the mount has read must have their replies.
  void stop_process();

  Result<size_t> add_file(InodeId inode_id) override;
  void remove_file(size_t index) override;
  void record_pages(size_t index, uint64_t end_offset) override;
  void set_deadline(TimePoint deadline) override;
  TimePoint get_deadline() const override;

 private:
  Status fork_child();

  SharedState* state_ = nullptr;
  std::vector<size_t> free_indexes_;
  UniqueDescriptor device_;
  UniqueDescriptor lifetime_pipe_;  // The child exits when it is closed.
  pid_t child_id_ = 0;
};

}  // namespace ridge
