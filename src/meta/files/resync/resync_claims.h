#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "layout/chunk.h"
#include "runtime/synchronization.h"

namespace ridge {

// The chunks whose writers are still storing their copies and parity, and which the shard therefore does not
// resync yet. A claim only avoids duplicate work, so it is not stored, and a new leader starts without any.
class ResyncClaims {
 public:
  // The claims of a file end `timeout` after the first, or after the last renewal. `file_released` is
  // notified when pop_file() or get_next_expiry_time() may have a new result.
  ResyncClaims(Duration timeout, Condition& file_released)
      : timeout_(timeout), file_released_(file_released) {}

  // Has no effect if the table is full.
  void add_claim(InodeId inode_id, ChunkIndex index, SessionId session_id);
  // Has no effect unless the session has a claim on the file.
  void renew_claims(InodeId inode_id, SessionId session_id);
  // Leaves the claims of other sessions. `is_file_queued` says whether the file still needs work.
  void release_claim(InodeId inode_id, ChunkIndex index, SessionId session_id, bool is_file_queued);
  bool is_claimed(InodeId inode_id, ChunkIndex index) const;

  // Returns true if the file has claims. pop_file() then returns it once they have ended.
  bool postpone_file(InodeId inode_id);
  std::optional<InodeId> pop_file();
  TimePoint get_next_expiry_time() const;
  void expire_claims();

 private:
  struct Claim {
    ChunkIndex index = 0;
    SessionId session_id{};

    bool operator==(const Claim&) const = default;
  };

  struct FileClaims {
    TimePoint start_time;
    TimePoint expiry_time;
    absl::InlinedVector<Claim, 1> chunks;  // A chunk may appear twice.
    bool is_postponed = false;
  };

  Duration timeout_;
  Condition& file_released_;
  absl::flat_hash_map<InodeId, FileClaims> files_;
  std::deque<std::pair<TimePoint, InodeId>> expiries_;  // Also of released claims.
  std::deque<InodeId> released_inode_ids_;
};

}  // namespace ridge
