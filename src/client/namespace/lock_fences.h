#pragma once

#include <absl/container/btree_map.h>

#include "protocol/namespace_messages.h"

namespace ridge {

// The session incarnation in which this client locked each file. Mutations of the file carry it, so that the
// shard refuses them once the session has expired and another client may own the lock. A fence ends when the
// last lock is released in the same incarnation, or else with the client's last handle of the file.
class LockFences {
 public:
  // For RequestHeader::required_incarnation. Zero if the file has no fence.
  uint64_t get_incarnation(InodeId inode_id) const { return get_fence(inode_id).incarnation; }
  uint64_t get_acquisition_count(InodeId inode_id) const { return get_fence(inode_id).acquisition_count; }
  // Returns the file's newest generation that is known to precede the loss of the lock.
  Generation get_locked_generation(InodeId inode_id) const { return get_fence(inode_id).locked_generation; }

  // Both return kIo if an earlier lock on the file was lost. `initial_acquisition_count` is the result of
  // get_acquisition_count() before the request was sent.
  Status record_acquisition(InodeId inode_id, const SetLockReply& reply, TimePoint request_time);
  Status record_release(InodeId inode_id, const SetLockReply& reply, uint64_t initial_acquisition_count);
  // `attributes` are from the reply to a mutation that the fence has admitted.
  void record_change(const Attributes& attributes);
  void remove_fence(InodeId inode_id);

  // A request that began at `request_time` has renewed the session of `fence`.
  void record_renewal(SessionFence fence, TimePoint request_time);
  // Returns the fences whose locks may be lost by now.
  std::vector<SessionFence> list_unconfirmed_fences() const;

 private:
  struct Fence {
    uint64_t incarnation = 0;
    uint64_t acquisition_count = 0;  // `acquisition_count_` after the file's last acquisition.
    Generation locked_generation = 0;
  };

  struct Incarnation {
    size_t file_count = 0;
    TimePoint valid_until = TimePoint::min();
  };

  Fence get_fence(InodeId inode_id) const;

  absl::btree_map<InodeId, Fence> fences_;
  absl::btree_map<SessionFence, Incarnation> incarnations_;  // Those of `fences_`.
  uint64_t acquisition_count_ = 0;
};

}  // namespace ridge
