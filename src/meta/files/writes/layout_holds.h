#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/synchronization.h"

namespace ridge {

// A write with immediate sync can be committed only to the mirrors for which it was stored. After a conflict,
// changes of the file's mirrors wait while the session stores the bytes again. No invariant depends on a
// hold.
class LayoutHolds {
 public:
  // Starts the session's hold after kConflict, and ends it after any other result that is final.
  void record_result(InodeId inode_id, SessionId session_id, uint64_t byte_count, const Status& status);
  // Returns false if the file still has a hold at `deadline`.
  Task<bool> wait_for_release(InodeId inode_id, TimePoint deadline);

 private:
  bool is_held(InodeId inode_id) const;

  absl::btree_map<std::pair<InodeId, SessionId>, TimePoint> deadlines_;
  Condition released_;
};

}  // namespace ridge
