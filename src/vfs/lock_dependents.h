#pragma once

#include <algorithm>

#include "client/client.h"
#include "client/shared_result.h"
#include "vfs/bounded_cache.h"
#include "vfs/caller_inspector.h"

namespace ridge {

// A process keeps its locks when it changes its uid, and its children act under them, as in `flock FILE sudo
// -u USER`. This makes such a user a dependent of the locks (LockFences), by the descriptors and the
// ancestors of its threads.
class LockDependents {
 public:
  LockDependents(Client& client, CallerInspector& inspector) : client_(client), inspector_(inspector) {}

  // True while another user has a lock. Each request must then wait for record_descriptors().
  bool needs_descriptors(pid_t thread_id, uint32_t user_id) const;
  // Makes `user_id` a dependent of the locks of the files that the thread has inherited. The calls for one
  // thread end in their order.
  Task<> record_descriptors(pid_t thread_id, uint32_t user_id);
  // Makes `user_id` a delegate of each user of a lock from whose process the thread descends.
  void record_ancestors(pid_t thread_id, uint32_t user_id);
  // Call it after each acquisition. An earlier inspection may precede the open of `handle_id`.
  void record_lock(uint64_t handle_id) { max_locked_handle_id_ = std::max(max_locked_handle_id_, handle_id); }

 private:
  using InodeIds = std::optional<std::vector<InodeId>>;  // Nullopt if they are unknown.

  template <typename Ids>
  struct Inspection {
    uint32_t user_id = 0;
    TimePoint expiry_time = TimePoint::min();
    uint64_t max_locked_handle_id = 0;  // Handle ids increase, so all up to it were open before.
    Ids ids;
  };

  // Returns true if the caller must set `inspection.ids` again.
  template <typename Ids>
  bool renew_inspection(Inspection<Ids>& inspection, uint32_t user_id) const;
  // Returns the thread's open files that only other users have opened.
  Task<InodeIds> list_inherited_files(pid_t thread_id, uint32_t user_id);

  Client& client_;
  CallerInspector& inspector_;
  BoundedCache<pid_t, Inspection<std::shared_ptr<SharedResult<InodeIds>>>> inherited_files_;
  BoundedCache<pid_t, Inspection<std::optional<std::vector<uint32_t>>>> ancestor_users_;
  uint64_t max_locked_handle_id_ = 0;
  TaskGroup tasks_;
};

}  // namespace ridge
