#include "vfs/lock_table.h"

namespace ridge {
namespace {

constexpr Duration kRetryDelay = 1s;

RangeList get_lock_ranges(const FileLock& lock) { return {{lock.begin_offset, lock.end_offset}}; }

void append_releases(std::deque<FileLock>& releases, FileLock lock, LockMode mode, const RangeList& ranges) {
  lock.mode = mode;
  for (const ByteRange range : ranges) {
    lock.begin_offset = range.begin;
    lock.end_offset = range.end;
    releases.push_back(lock);
  }
}

Error make_abandoned_error() { return {ErrorCode::kInterrupted, "a signal interrupted the lock request"}; }

}  // namespace

// Keeps an entry of `owners_`, which it creates if there is none.
class LockTable::OwnerReference {
 public:
  OwnerReference(LockTable& table, const OwnerKey& key) : table_(table) {
    bool is_new = false;
    std::tie(entry_, is_new) = table.owners_.try_emplace(key);
    if (is_new && key.kind == LockKind::kPosix) table.posix_owner_ids_.insert(key.owner_id);
    ++entry_->second.reference_count;
  }
  OwnerReference(const OwnerReference&) = delete;
  ~OwnerReference() {
    Owner& owner = entry_->second;
    if (--owner.reference_count > 0 || !owner.ranges_by_handle.empty()) return;
    if (get_key().kind == LockKind::kPosix) table_.posix_owner_ids_.extract(get_key().owner_id);
    table_.owners_.erase(entry_);
  }

  const OwnerKey& get_key() const { return entry_->first; }
  Owner& operator*() const { return entry_->second; }
  Owner* operator->() const { return &entry_->second; }

 private:
  LockTable& table_;
  std::map<OwnerKey, Owner>::iterator entry_;
};

RangeList LockTable::Owner::get_locked_ranges() const {
  RangeList locked_ranges;
  for (const auto& [handle_id, ranges] : ranges_by_handle)
    locked_ranges = unite_ranges(locked_ranges, ranges);
  return locked_ranges;
}

void LockTable::Owner::remove_ranges(const RangeList& ranges) {
  for (auto& [handle_id, handle_ranges] : ranges_by_handle)
    handle_ranges = subtract_ranges(handle_ranges, ranges);
  exclusive_ranges = subtract_ranges(exclusive_ranges, ranges);
}

Task<Status> LockTable::try_lock(InodeId inode_id, uint64_t handle_id, FileLock lock, uint32_t user_id,
                                 std::function<bool()> is_abandoned) {
  const OwnerReference owner(*this, {inode_id, lock});
  const Semaphore::Permit permit = co_await owner->mutex.acquire();
  const Status release_status = co_await send_pending_releases(owner);
  if (!owner->pending_releases.empty()) co_return release_status;
  if (is_abandoned()) co_return make_abandoned_error();

  const RangeList ranges = get_lock_ranges(lock);
  owner->ranges_by_handle.try_emplace(handle_id);
  handle_owners_.emplace(handle_id, owner.get_key());
  insert_user_id(owner->user_ids, user_id);
  Status status = co_await names_.set_lock(make_lock_credentials(user_id), inode_id, lock);
  if (status && acquisition_handler_) status = co_await acquisition_handler_(get_shard_id(inode_id));
  if (status && !is_abandoned()) {
    owner->remove_ranges(ranges);
    owner->ranges_by_handle[handle_id] = unite_ranges(owner->ranges_by_handle[handle_id], ranges);
    if (lock.mode == LockMode::kExclusive)
      owner->exclusive_ranges = unite_ranges(owner->exclusive_ranges, ranges);
    co_return {};
  }
  if (!status && !is_shard_outage(status.error().code)) {
    // A failed conversion drops the old flock.
    if (lock.kind == LockKind::kFlock && status.has_error_code(ErrorCode::kWouldBlock))
      owner->remove_ranges(ranges);
    co_return status;
  }

  const RangeList held_ranges = intersect_ranges(owner->get_locked_ranges(), ranges);
  append_releases(owner->pending_releases, lock, LockMode::kUnlocked, subtract_ranges(ranges, held_ranges));
  // A downgrade cannot be undone, because another owner may have taken a shared lock.
  if (lock.mode == LockMode::kShared)
    owner->exclusive_ranges = subtract_ranges(owner->exclusive_ranges, ranges);
  append_releases(owner->pending_releases, lock, LockMode::kShared,
                  subtract_ranges(held_ranges, owner->exclusive_ranges));
  if (status) {
    std::ignore = co_await send_pending_releases(owner);
    co_return make_abandoned_error();
  }
  retry_tasks_.spawn(retry_pending_releases(owner.get_key()));
  co_return status;
}

Task<Status> LockTable::unlock_range(InodeId inode_id, FileLock lock) {
  const OwnerReference owner(*this, {inode_id, lock});
  const Semaphore::Permit permit = co_await owner->mutex.acquire();
  owner->remove_ranges(get_lock_ranges(lock));
  if (get_lock_ranges(lock) == get_lock_ranges({})) {
    for (const auto& [handle_id, ranges] : std::exchange(owner->ranges_by_handle, {}))
      handle_owners_.erase({handle_id, owner.get_key()});
  }
  owner->pending_releases.push_back(lock);
  co_return co_await send_pending_releases(owner);
}

Task<Status> LockTable::unlock_handle(InodeId inode_id, uint64_t handle_id) {
  Status result;
  for (const OwnerKey& key : list_owners(inode_id, handle_id)) {
    const OwnerReference owner(*this, key);
    const Semaphore::Permit permit = co_await owner->mutex.acquire();
    const auto entry = owner->ranges_by_handle.extract(handle_id);
    if (entry.empty()) continue;
    handle_owners_.erase({handle_id, key});
    const FileLock lock{.kind = key.kind, .owner_id = key.owner_id};
    const RangeList ranges = owner->ranges_by_handle.empty() ? get_lock_ranges(lock) : entry.mapped();
    owner->remove_ranges(ranges);
    append_releases(owner->pending_releases, lock, LockMode::kUnlocked, ranges);
    if (const Status status = co_await send_pending_releases(owner); !status) result = status;
  }
  co_return result;
}

LockMode LockTable::get_held_mode(InodeId inode_id, const FileLock& lock) const {
  const auto entry = owners_.find({inode_id, lock});
  if (entry == owners_.end()) return LockMode::kUnlocked;
  const RangeList ranges = get_lock_ranges(lock);
  if (!intersect_ranges(entry->second.exclusive_ranges, ranges).empty()) return LockMode::kExclusive;
  return intersect_ranges(entry->second.get_locked_ranges(), ranges).empty() ? LockMode::kUnlocked
                                                                             : LockMode::kShared;
}

bool LockTable::has_other_holder(InodeId inode_id, uint64_t handle_id, uint64_t owner_id) const {
  return std::ranges::any_of(list_owners(inode_id, handle_id), [&](const OwnerKey& key) {
    return key != OwnerKey(inode_id, {.owner_id = owner_id}) &&
           !owners_.at(key).ranges_by_handle.at(handle_id).empty();
  });
}

bool LockTable::has_exclusive_flock(InodeId inode_id, uint64_t handle_id) const {
  return std::ranges::any_of(list_owners(inode_id, handle_id), [&](const OwnerKey& key) {
    return key.kind == LockKind::kFlock && !owners_.at(key).exclusive_ranges.empty();
  });
}

LockFences::UserIds LockTable::list_owner_users(InodeId inode_id, const FileLock& lock) const {
  const auto entry = owners_.find({inode_id, lock});
  return entry == owners_.end() ? LockFences::UserIds() : entry->second.user_ids;
}

LockFences::UserIds LockTable::list_handle_users(InodeId inode_id, uint64_t handle_id) const {
  LockFences::UserIds user_ids;
  for (const OwnerKey& key : list_owners(inode_id, handle_id)) {
    for (const uint32_t user_id : owners_.at(key).user_ids) insert_user_id(user_ids, user_id);
  }
  return user_ids;
}

std::vector<LockTable::OwnerKey> LockTable::list_owners(InodeId inode_id, uint64_t handle_id) const {
  std::vector<OwnerKey> keys;
  for (auto entry = handle_owners_.lower_bound({handle_id, {inode_id, {}}});
       entry != handle_owners_.end() && entry->first == handle_id && entry->second.inode_id == inode_id;
       ++entry)
    keys.push_back(entry->second);
  return keys;
}

Task<Status> LockTable::send_pending_releases(const OwnerReference& owner) {
  Status status;
  for (; !owner->pending_releases.empty(); owner->pending_releases.pop_front()) {
    status =
        co_await names_.set_lock(make_lock_credentials(owner->user_ids.empty() ? 0 : owner->user_ids.back()),
                                 owner.get_key().inode_id, owner->pending_releases.front());
    if (!status && is_shard_outage(status.error().code)) {
      retry_tasks_.spawn(retry_pending_releases(owner.get_key()));
      break;
    }
  }
  co_return status;
}

Task<> LockTable::retry_pending_releases(OwnerKey key) {
  const OwnerReference owner(*this, key);
  if (std::exchange(owner->is_retrying, true)) co_return;
  while (!owner->pending_releases.empty()) {
    co_await sleep_for(kRetryDelay);
    const Semaphore::Permit permit = co_await owner->mutex.acquire();
    std::ignore = co_await send_pending_releases(owner);
  }
  owner->is_retrying = false;
}

}  // namespace ridge
