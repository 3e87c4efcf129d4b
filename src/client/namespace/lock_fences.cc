#include "client/namespace/lock_fences.h"

#include <algorithm>

namespace ridge {

LockFences::Fence LockFences::get_fence(InodeId inode_id) const {
  const auto entry = fences_.find(inode_id);
  return entry == fences_.end() ? Fence{} : entry->second;
}

Status LockFences::record_acquisition(InodeId inode_id, const SetLockReply& reply) {
  Fence fence = fences_.contains(inode_id) ? get_fence(inode_id) : Fence{reply.incarnation};
  fence.acquisition_count = ++acquisition_count_;
  const bool is_lost = fence.incarnation != reply.incarnation;
  // They differ if two first acquisitions were concurrent, and the session expired between them.
  fence.incarnation = std::min(fence.incarnation, reply.incarnation);
  fences_[inode_id] = fence;
  if (is_lost) return make_lost_lock_error();
  return {};
}

Status LockFences::record_release(InodeId inode_id, const SetLockReply& reply,
                                  uint64_t initial_acquisition_count) {
  const auto entry = fences_.find(inode_id);
  if (entry == fences_.end()) return {};
  if (entry->second.incarnation != reply.incarnation) return make_lost_lock_error();
  // A concurrent acquisition may have been executed after the release, although its reply arrived first.
  if (!reply.holds_locks && entry->second.acquisition_count == initial_acquisition_count)
    remove_fence(inode_id);
  return {};
}

}  // namespace ridge
