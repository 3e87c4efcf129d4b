#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/result.h"
#include "runtime/synchronization.h"

namespace ridge {

// An append that crosses a chunk boundary can be committed only at the size for which it was cut. After a
// conflict, its session reserves the end of the file while it stores the bytes again, and the appends of
// other sessions wait. No invariant depends on a reservation.
class AppendReservations {
 public:
  // Returns once no other session has a reservation, in the order of the calls, or after a short timeout.
  Task<> wait_for_release(InodeId inode_id, SessionId session_id);
  // Returns kBusy, which clients retry, while another session has a reservation.
  Status check_append(InodeId inode_id, SessionId session_id) const;
  // Reserves after kConflict, and releases after success.
  void record_result(InodeId inode_id, SessionId session_id, uint64_t byte_count, const Status& status);

 private:
  struct Reservation {
    SessionId session_id{};
    TimePoint deadline;
  };

  absl::flat_hash_map<InodeId, Reservation> reservations_;
  Condition released_;
};

}  // namespace ridge
