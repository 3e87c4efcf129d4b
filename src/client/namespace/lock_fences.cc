#include "client/namespace/lock_fences.h"

#include <algorithm>

namespace ridge {

LockFences::Fence LockFences::get_fence(InodeId inode_id) const {
  const auto entry = fences_.find(inode_id);
  return entry == fences_.end() ? Fence{} : entry->second;
}

Status LockFences::record_acquisition(InodeId inode_id, const SetLockReply& reply) {
  Fence& fence = fences_.try_emplace(inode_id, Fence{reply.incarnation}).first->second;
  fence.acquisition_count = ++acquisition_count_;
  if (fence.incarnation == reply.incarnation) {
    fence.locked_generation = std::max(fence.locked_generation, reply.data_generation);
    return {};
  }
  // Two first acquisitions were concurrent, and the session expired between them.
  fence.incarnation = std::min(fence.incarnation, reply.incarnation);
  fence.locked_generation = std::min(fence.locked_generation, reply.data_generation);
  return make_lost_lock_error();
}

Status LockFences::record_release(InodeId inode_id, const SetLockReply& reply,
                                  uint64_t initial_acquisition_count) {
  const auto entry = fences_.find(inode_id);
  if (entry == fences_.end()) return {};
  if (entry->second.incarnation != reply.incarnation) return make_lost_lock_error();
  // A concurrent acquisition may have been executed after the release, although its reply arrived first.
  if (!reply.holds_locks && entry->second.acquisition_count == initial_acquisition_count)
    fences_.erase(entry);
  return {};
}

void LockFences::record_change(const Attributes& attributes) {
  const auto entry = fences_.find(attributes.inode_id);
  if (entry == fences_.end()) return;
  entry->second.locked_generation = std::max(entry->second.locked_generation, attributes.data_generation);
}

}  // namespace ridge
