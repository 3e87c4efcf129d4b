#include "client/namespace/lock_fences.h"

#include <algorithm>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "client/namespace/lock_coverage.h"

namespace ridge {

bool LockFences::has_fence_on_shard(ShardId shard_id) const {
  return inherited_holders_.contains(shard_id) || std::ranges::any_of(file_counts_, [&](const auto& entry) {
           return entry.first.holder.first == shard_id;
         });
}

SessionFence LockFences::restrict_to_user(SessionFence fence, uint32_t lock_user_id) const {
  if (is_feature_enabled(Feature::kFormatVersion6, connection_.get_map()->format_version) &&
      !RIDGE_IS_BUG_PLANTED("lost-lock-fences-all-users"))
    fence.user_id = lock_user_id;
  return fence;
}

void LockFences::append_user_fences(uint32_t user_id, std::vector<SessionFence>& fences) const {
  for (auto entry = file_counts_.lower_bound({user_id});
       entry != file_counts_.end() && entry->first.user_id == user_id; ++entry)
    fences.push_back(restrict_to_user(newest_fences_.at(entry->first.holder), entry->first.lock_user_id));
  if (RIDGE_IS_BUG_PLANTED("inherited-lock-is-not-fenced")) return;
  for (const auto& [shard_id, holders] : inherited_holders_) {
    for (const LockHolder& holder : holders) {
      if (holder.user_id.value_or(user_id) == user_id)
        fences.push_back(restrict_to_user(holder.fence, user_id));
    }
  }
}

std::vector<SessionFence> LockFences::list_fences(uint32_t user_id, InodeId inode_id) const {
  if (!has_fences()) return {};
  std::vector<SessionFence> fences = mount_fences_;
  UserIds acting_user_ids = inode_id == kReadWithoutLockedFile ? UserIds() : list_writers_(inode_id);
  insert_user_id(acting_user_ids, user_id);
  UserIds user_ids = acting_user_ids;
  if (inode_id != kReadWithoutLockedFile) {
    if (std::ranges::count(user_ids, kRootUserId) > 0) {
      // All locks cover root's changes.
      for (const auto& [dependency, file_count] : file_counts_) insert_user_id(user_ids, dependency.user_id);
      for (const auto& [shard_id, holders] : inherited_holders_) {
        for (const LockHolder& holder : holders) {
          if (holder.user_id)
            insert_user_id(user_ids, *holder.user_id);
          else if (!RIDGE_IS_BUG_PLANTED("inherited-lock-is-not-fenced"))
            fences.push_back(holder.fence);
        }
      }
    }
    // Root's locks cover all changes.
    insert_user_id(user_ids, kRootUserId);
  }
  for (const auto& [delegate_id, lock_user_id] : delegations_) {
    if (std::ranges::count(acting_user_ids, delegate_id) > 0 &&
        !RIDGE_IS_BUG_PLANTED("delegate-is-not-fenced"))
      insert_user_id(user_ids, lock_user_id);
  }
  for (const uint32_t covering_user_id : user_ids) append_user_fences(covering_user_id, fences);
  if (const auto file = files_.find(inode_id); file != files_.end()) {
    for (const Dependency& dependency : file->second.dependencies)
      fences.push_back(restrict_to_user(newest_fences_.at(dependency.holder), dependency.lock_user_id));
  }
  std::ranges::sort(fences);
  fences.erase(std::ranges::unique(fences).begin(), fences.end());
  return fences;
}

bool LockFences::has_locks_of_other_users(uint32_t user_id) const {
  return std::ranges::any_of(file_counts_,
                             [&](const auto& entry) { return entry.first.lock_user_id != user_id; });
}

std::vector<InodeId> LockFences::list_locked_files() const {
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(files_.size());
  for (const auto& [inode_id, file] : files_) inode_ids.push_back(inode_id);
  return inode_ids;
}

void LockFences::add_dependency(File& file, const Dependency& dependency) {
  if (file.dependencies.insert(dependency).second) ++file_counts_[dependency];
}

void LockFences::add_dependent_user(InodeId inode_id, uint32_t user_id) {
  const auto file = files_.find(inode_id);
  if (file == files_.end()) return;
  for (const auto dependencies = file->second.dependencies; const Dependency& dependency : dependencies)
    add_dependency(file->second, {user_id, dependency.lock_user_id, dependency.holder});
}

LockFences::UserIds LockFences::list_lock_users() const {
  UserIds user_ids;
  for (auto entry = file_counts_.begin(); entry != file_counts_.end();
       entry = file_counts_.upper_bound({user_ids.back(), UINT32_MAX, {ShardId{UINT32_MAX}, UINT64_MAX}}))
    user_ids.push_back(entry->first.user_id);
  for (const auto& [shard_id, holders] : inherited_holders_) {
    for (const LockHolder& holder : holders) {
      if (holder.user_id) insert_user_id(user_ids, *holder.user_id);
    }
  }
  return user_ids;
}

void LockFences::remove_ended_delegations() {
  if (delegations_.empty()) return;
  const UserIds lock_user_ids = list_lock_users();
  absl::erase_if(delegations_, [&](const auto& delegation) {
    return std::ranges::count(lock_user_ids, delegation.second) == 0;
  });
}

LockFences::UserIds LockFences::list_dependent_users(InodeId inode_id, UserIds lock_user_ids) const {
  UserIds direct_user_ids = lock_user_ids;
  if (const auto file = files_.find(inode_id); file != files_.end()) {
    for (const Dependency& dependency : file->second.dependencies) {
      if (std::ranges::count(lock_user_ids, dependency.lock_user_id) > 0)
        insert_user_id(direct_user_ids, dependency.user_id);
    }
  }
  UserIds user_ids = direct_user_ids;
  for (const auto& [delegate_id, lock_user_id] : delegations_) {
    if (std::ranges::count(direct_user_ids, lock_user_id) > 0) insert_user_id(user_ids, delegate_id);
  }
  return user_ids;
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
  add_dependency(file, {user_id, user_id, {get_shard_id(inode_id), file.holder_id}});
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
  for (const Dependency& dependency : entry.mapped().dependencies) {
    const auto count = file_counts_.find(dependency);
    if (--count->second == 0) file_counts_.erase(count);
  }
  remove_ended_delegations();
}

void LockFences::set_inherited_holders(ShardId shard_id, std::vector<LockHolder> holders) {
  inherited_holders_.erase(shard_id);
  if (!holders.empty()) inherited_holders_[shard_id] = std::move(holders);
  remove_ended_delegations();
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
