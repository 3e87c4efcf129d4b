#include "client/namespace/lock_fences.h"

#include <algorithm>

namespace ridge {
namespace {

// Below the session timeout, and above the duration of two ConfirmLocksRequests.
constexpr Duration kRenewalValidityPeriod = 20s;

}  // namespace

LockFences::Fence LockFences::get_fence(InodeId inode_id) const {
  const auto entry = fences_.find(inode_id);
  return entry == fences_.end() ? Fence{} : entry->second;
}

Status LockFences::record_acquisition(InodeId inode_id, const SetLockReply& reply, TimePoint request_time) {
  Fence fence = fences_.contains(inode_id) ? get_fence(inode_id) : Fence{reply.incarnation};
  fence.acquisition_count = ++acquisition_count_;
  const bool is_lost = fence.incarnation != reply.incarnation;
  if (is_lost) {
    // Two first acquisitions were concurrent, and the session expired between them.
    fence.incarnation = std::min(fence.incarnation, reply.incarnation);
    fence.locked_generation = std::min(fence.locked_generation, reply.data_generation);
  } else {
    fence.locked_generation = std::max(fence.locked_generation, reply.data_generation);
  }
  ++incarnations_[{get_shard_id(inode_id), fence.incarnation}].file_count;
  remove_fence(inode_id);
  fences_[inode_id] = fence;
  record_renewal({get_shard_id(inode_id), reply.incarnation}, request_time);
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

void LockFences::record_change(const Attributes& attributes) {
  const auto entry = fences_.find(attributes.inode_id);
  if (entry == fences_.end()) return;
  entry->second.locked_generation = std::max(entry->second.locked_generation, attributes.data_generation);
}

void LockFences::remove_fence(InodeId inode_id) {
  const auto entry = fences_.extract(inode_id);
  if (entry.empty()) return;
  const SessionFence fence{get_shard_id(inode_id), entry.mapped().incarnation};
  if (--incarnations_.at(fence).file_count == 0) incarnations_.erase(fence);
}

void LockFences::record_renewal(SessionFence fence, TimePoint request_time) {
  const auto entry = incarnations_.find(fence);
  if (entry == incarnations_.end()) return;
  entry->second.valid_until = std::max(entry->second.valid_until, request_time + kRenewalValidityPeriod);
}

std::vector<SessionFence> LockFences::list_unconfirmed_fences() const {
  std::vector<SessionFence> fences;
  for (const auto& [fence, incarnation] : incarnations_) {
    if (get_time() >= incarnation.valid_until) fences.push_back(fence);
  }
  return fences;
}

}  // namespace ridge
