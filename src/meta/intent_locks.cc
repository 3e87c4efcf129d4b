#include "meta/intent_locks.h"

namespace ridge {
namespace {

constexpr const char* kLockedReason = "the inode or name is locked by an undecided cross-shard transaction";

}  // namespace

Error IntentLocks::request_wait(std::string reason) {
  has_wait_request_ = true;
  return {ErrorCode::kBusy, std::move(reason)};
}

Status IntentLocks::check_inode(InodeId inode_id) {
  if (inode_ids_.contains(inode_id)) return request_wait(kLockedReason);
  return {};
}

Task<Status> IntentLocks::wait_for_inode(InodeId inode_id, TimePoint deadline) {
  for (Status status; !(status = check_inode(inode_id));) {
    take_wait_request();
    if (!co_await wait_for_release(deadline)) co_return status;
  }
  co_return {};
}

Status IntentLocks::check_entry(const std::string& key) {
  if (entry_keys_.contains(key)) return request_wait(kLockedReason);
  return {};
}

Status IntentLocks::check_entry_range(const std::string& begin_key, const std::string& end_key) {
  const auto first = entry_keys_.lower_bound(begin_key);
  if (first != entry_keys_.end() && *first < end_key) return request_wait(kLockedReason);
  return {};
}

void IntentLocks::set_inode_lock(InodeId inode_id, bool is_locked) {
  if (is_locked) {
    inode_ids_.insert(inode_id);
  } else if (inode_ids_.erase(inode_id) > 0) {
    released_.notify_all();
  }
}

void IntentLocks::set_entry_lock(const std::string& key, bool is_locked) {
  if (is_locked) {
    entry_keys_.insert(key);
  } else if (entry_keys_.erase(key) > 0) {
    released_.notify_all();
  }
}

std::vector<InodeId> IntentLocks::list_locked_inodes() const {
  std::vector<InodeId> inode_ids(inode_ids_.begin(), inode_ids_.end());
  std::ranges::sort(inode_ids);
  return inode_ids;
}

}  // namespace ridge
