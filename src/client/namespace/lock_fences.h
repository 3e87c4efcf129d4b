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

  // Both return kIo if an earlier lock on the file was lost. `initial_acquisition_count` is the result of
  // get_acquisition_count() before the request was sent.
  Status record_acquisition(InodeId inode_id, const SetLockReply& reply);
  Status record_release(InodeId inode_id, const SetLockReply& reply, uint64_t initial_acquisition_count);
  void remove_fence(InodeId inode_id) { fences_.erase(inode_id); }

 private:
  struct Fence {
    uint64_t incarnation = 0;
    uint64_t acquisition_count = 0;  // `acquisition_count_` after the file's last acquisition.
  };

  Fence get_fence(InodeId inode_id) const;

  absl::btree_map<InodeId, Fence> fences_;
  uint64_t acquisition_count_ = 0;
};

}  // namespace ridge
