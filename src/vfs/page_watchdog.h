#pragma once

#include "base/ids.h"
#include "base/result.h"
#include "runtime/runtime.h"

namespace ridge {

// The watchdog leaves the drop to a mount that has run within the timeout.
constexpr Duration kWatchdogTimeout = 300ms;

// Drops the kernel's cached pages if the mount's process does not run when their content leases expire, and
// when it ends (journal/bugs/m1-paused-mount.md).
class PageWatchdog {
 public:
  virtual ~PageWatchdog() = default;

  // Returns the index of a new entry for a file with cached pages.
  virtual Result<size_t> add_file(InodeId inode_id) = 0;
  virtual void remove_file(size_t index) = 0;
  // Call it before the kernel gets pages that end at `end_offset`.
  virtual void record_pages(size_t index, uint64_t end_offset) = 0;
  // It drops the pages of all files at `deadline`, unless that has been replaced. A `deadline` before the
  // present one must be at least kWatchdogTimeout away.
  virtual void set_deadline(TimePoint deadline) = 0;
  virtual TimePoint get_deadline() const = 0;
  // Starts the watchdog again if it has ended, or could not be started.
  virtual void restart_ended_process() = 0;
};

}  // namespace ridge
