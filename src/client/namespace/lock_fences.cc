#include "client/namespace/lock_fences.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge {

std::vector<SessionFence> LockFences::list_fences(std::optional<uint32_t> user_id) const {
  std::vector<SessionFence> fences;
  for (const auto& [key, file_count] : file_counts_) {
    const SessionFence& fence = newest_fences_.at(key.first);
    if ((!user_id || user_id == key.second) && (fences.empty() || fences.back() != fence))
      fences.push_back(fence);
  }
  if (RIDGE_IS_BUG_PLANTED("inherited-lock-is-not-fenced")) return fences;
  for (const auto& [shard_id, holders] : inherited_holders_) {
    for (const LockHolder& holder : holders) {
      if (!user_id || !holder.user_id || user_id == holder.user_id) fences.push_back(holder.fence);
    }
  }
  return fences;
}

uint64_t LockFences::get_holder_id(InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? 0 : entry->second.holder_id;
}

uint64_t LockFences::get_acquisition_count(InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? 0 : entry->second.acquisition_count;
}

// Replies can arrive in any order.
void LockFences::record_fence(const SessionFence& fence) {
  SessionFence& newest_fence = newest_fences_[{fence.shard_id, fence.holder_id}];
  newest_fence = std::max(newest_fence, fence);
}

Status LockFences::record_acquisition(InodeId inode_id, const SetLockReply& reply, uint32_t user_id) {
  record_fence(reply.fence);
  File& file = files_.try_emplace(inode_id, File{reply.fence.holder_id}).first->second;
  file.acquisition_count = ++acquisition_count_;
  if (file.user_ids.insert(user_id).second)
    ++file_counts_[{{get_shard_id(inode_id), file.holder_id}, user_id}];
  // Two first acquisitions were concurrent, and the shard has forgotten the holder between them.
  if (file.holder_id != reply.fence.holder_id) return make_lost_lock_error();
  return {};
}

Status LockFences::record_release(InodeId inode_id, const SetLockReply& reply,
                                  uint64_t initial_acquisition_count) {
  record_fence(reply.fence);
  const auto entry = files_.find(inode_id);
  if (entry == files_.end()) return {};
  // The shard does not know which other owners had a lock, so the fence lasts until remove_fence().
  if (entry->second.holder_id != reply.fence.holder_id) return make_lost_lock_error();
  // A concurrent acquisition may have been executed after the release, although its reply arrived first.
  if (!reply.holds_locks && entry->second.acquisition_count == initial_acquisition_count)
    remove_fence(inode_id);
  if (reply.was_lost) return make_lost_lock_error();
  return {};
}

void LockFences::remove_fence(InodeId inode_id) {
  const auto entry = files_.extract(inode_id);
  if (entry.empty()) return;
  for (const uint32_t user_id : entry.mapped().user_ids) {
    const auto count = file_counts_.find({{get_shard_id(inode_id), entry.mapped().holder_id}, user_id});
    if (--count->second == 0) file_counts_.erase(count);
  }
}

void LockFences::set_inherited_holders(ShardId shard_id, std::vector<LockHolder> holders) {
  inherited_holders_.erase(shard_id);
  if (!holders.empty()) inherited_holders_[shard_id] = std::move(holders);
  unknown_shard_ids_.erase(shard_id);
  inherited_holders_changed_.notify_all();
}

Task<Status> LockFences::wait_for_inherited_holders(Duration timeout) {
  for (const TimePoint deadline = get_time() + timeout; has_unknown_holders();) {
    if (get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnreachable,
                           "metadata shard {} has not listed the locks of the earlier mounts at this path",
                           *unknown_shard_ids_.begin());
    }
    co_await inherited_holders_changed_.wait_until(deadline);
  }
  co_return {};
}

}  // namespace ridge
