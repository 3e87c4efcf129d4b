#pragma once

#include <algorithm>

#include "client/client.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// A process keeps its locks when it changes its uid, and passes them to its children, as in `flock FILE su
// USER`. This makes such a user a dependent of the locks (LockFences), by the descriptors of its threads.
class LockDependents {
 public:
  LockDependents(Client& client, CallerInspector& inspector) : client_(client), inspector_(inspector) {}

  // Call it before each request. It inspects the thread only while another user has a lock.
  void record_request(pid_t thread_id, uint32_t user_id);
  // Call it after each acquisition. An earlier inspection may precede the open of `handle_id`.
  void record_lock(uint64_t handle_id) { max_locked_handle_id_ = std::max(max_locked_handle_id_, handle_id); }

 private:
  struct Inspection {
    uint32_t user_id = 0;
    TimePoint expiry_time = TimePoint::min();
    uint64_t max_locked_handle_id = 0;  // Handle ids increase, so all up to it were open before.
    // The thread's open files that only other users have opened. Nullopt if they are unknown.
    std::optional<std::vector<InodeId>> inherited_inode_ids;
  };

  Client& client_;
  CallerInspector& inspector_;
  BoundedCache<pid_t, Inspection> inspections_;
  uint64_t max_locked_handle_id_ = 0;
};

}  // namespace ridge
