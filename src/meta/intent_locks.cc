#include "meta/intent_locks.h"

namespace ridge {
namespace {

constexpr const char* kLockedReason = "the inode or name is locked by an undecided cross-shard transaction";
constexpr Duration kDirectoryMoveLockTimeout = 5s;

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

Status IntentLocks::check_directory_move_lock(bool is_exclusive) {
  if (is_exclusive && shared_move_lock_count_ > 0) return request_wait("directories are being moved");
  return check_inode(kDirectoryMoveLockId);
}

void IntentLocks::set_shared_move_lock(bool is_locked) {
  if (is_locked) {
    ++shared_move_lock_count_;
  } else if (--shared_move_lock_count_ == 0) {
    released_.notify_all();
  }
}

Task<Semaphore::Permit> IntentLocks::wait_for_directory_move_lock(bool is_exclusive) {
  const TimePoint deadline = get_time() + kDirectoryMoveLockTimeout;
  Semaphore::Permit permit = co_await directory_move_queue_.acquire();
  while (!check_directory_move_lock(is_exclusive)) {
    take_wait_request();
    if (!co_await wait_for_release(deadline)) break;
  }
  co_return permit;
}

Status IntentLocks::check_entry(const std::string& key) {
  if (entry_keys_.contains(key)) return request_wait(kLockedReason);
  return {};
}

Status IntentLocks::check_entry_range(const std::string& begin_key, const std::string& end_key,
                                      uint64_t last_lock_sequence) {
  for (auto lock = entry_keys_.lower_bound(begin_key); lock != entry_keys_.end() && lock->first < end_key;
       ++lock) {
    if (lock->second <= last_lock_sequence) return request_wait(kLockedReason);
  }
  return {};
}

std::shared_ptr<void> IntentLocks::register_waiting_listing(InodeId directory_id) {
  absl::erase_if(waiting_listings_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<void> registration = waiting_listings_[directory_id].lock();
  if (!registration) waiting_listings_[directory_id] = registration = std::make_shared<InodeId>(directory_id);
  return registration;
}

bool IntentLocks::has_waiting_listing(InodeId directory_id) const {
  const auto listing = waiting_listings_.find(directory_id);
  return listing != waiting_listings_.end() && !listing->second.expired();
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
    entry_keys_.emplace(key, ++last_lock_sequence_);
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
