#pragma once

#include <algorithm>

#include "client/client.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// A process keeps its locks when it changes its uid, and its children act under them, as in `flock FILE sudo
// -u USER`. This makes such a user a dependent of the locks (LockFences), by the descriptors and the
// ancestors of its threads.
class LockDependents {
 public:
  LockDependents(Client& client, CallerInspector& inspector) : client_(client), inspector_(inspector) {}

  // Call it before each request. It inspects the thread only while another user has a lock.
  void record_request(pid_t thread_id, uint32_t user_id);
  // Makes `user_id` a delegate of each user of a lock from whose process the thread descends.
  void record_ancestors(pid_t thread_id, uint32_t user_id);
  // Call it after each acquisition. An earlier inspection may precede the open of `handle_id`.
  void record_lock(uint64_t handle_id) { max_locked_handle_id_ = std::max(max_locked_handle_id_, handle_id); }

 private:
  template <typename Id>
  struct Inspection {
    uint32_t user_id = 0;
    TimePoint expiry_time = TimePoint::min();
    uint64_t max_locked_handle_id = 0;   // Handle ids increase, so all up to it were open before.
    std::optional<std::vector<Id>> ids;  // Nullopt if they are unknown.
  };

  // Returns true if the caller must set `inspection.ids` again.
  template <typename Id>
  bool renew_inspection(Inspection<Id>& inspection, uint32_t user_id) const;
  void record_descriptors(pid_t thread_id, uint32_t user_id);

  Client& client_;
  CallerInspector& inspector_;
  BoundedCache<pid_t, Inspection<InodeId>>
      inherited_files_;  // The open files that only other users have opened.
  BoundedCache<pid_t, Inspection<uint32_t>> ancestor_users_;
  uint64_t max_locked_handle_id_ = 0;
};

}  // namespace ridge
