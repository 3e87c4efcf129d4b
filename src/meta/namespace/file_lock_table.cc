#include "meta/namespace/file_lock_table.h"

#include <absl/container/flat_hash_set.h>

#include "base/simulation_hooks.h"
#include "meta/records.h"

namespace ridge {
namespace {

// From this many locks of a file on, shared ones get separate records.
constexpr size_t kMinSeparatedLockCount = RIDGE_STEP_SIZE(16);

std::string make_lock_key(InodeId inode_id) { return make_key(KeyPrefix::kFileLock, inode_id); }

void store_locks(Transaction& transaction, std::string key, std::vector<HeldLock> locks) {
  if (locks.empty())
    transaction.erase(std::move(key));
  else
    transaction.put(std::move(key), encode(LockRecord{std::move(locks)}));
}

}  // namespace

void FileLockTable::recover_locks(Transaction& transaction,
                                  absl::FunctionRef<void(InodeId, const HeldLock&)> visitor) {
  scan_prefix(transaction, make_key(KeyPrefix::kFileLock), [&](std::string_view key, std::string_view value) {
    const auto inode_id = take_key_component<InodeId>(key);
    for (const HeldLock& held : decode_record<LockRecord>(value).locks) {
      visitor(inode_id, held);
      if (key.empty()) continue;
      SeparateRecords& records = separate_records_[inode_id];
      records.locks_by_owner[get_owner(held)].push_back(held);
      ++records.lock_count;
    }
  });
}

std::vector<HeldLock> FileLockTable::load_main_locks(Transaction& transaction, InodeId inode_id) {
  return load_record<LockRecord>(transaction, make_lock_key(inode_id)).value_or(LockRecord{}).locks;
}

void FileLockTable::append_separate_locks(std::vector<HeldLock>& locks, InodeId inode_id,
                                          const HeldLock& request, LockPredicate is_last) const {
  const auto records = separate_records_.find(inode_id);
  if (records == separate_records_.end()) return;
  const auto& owners = records->second.locks_by_owner;
  if (const auto own = owners.find(get_owner(request)); own != owners.end())
    std::ranges::copy(own->second, std::back_inserter(locks));
  if (request.lock.mode != LockMode::kExclusive) return;
  for (auto owner = owners.lower_bound({request.lock.kind, SessionId{}, 0});
       owner != owners.end() && std::get<LockKind>(owner->first) == request.lock.kind; ++owner) {
    if (!find_lock_conflict(owner->second, request)) continue;
    std::ranges::copy(owner->second, std::back_inserter(locks));
    if (is_last(locks.back())) return;
  }
}

std::vector<HeldLock> FileLockTable::load_all_locks(Transaction& transaction, InodeId inode_id) const {
  std::vector<HeldLock> locks = load_main_locks(transaction, inode_id);
  if (const auto records = separate_records_.find(inode_id); records != separate_records_.end()) {
    for (const auto& [owner, owner_locks] : records->second.locks_by_owner)
      std::ranges::copy(owner_locks, std::back_inserter(locks));
  }
  return locks;
}

size_t FileLockTable::count_separate_locks(InodeId inode_id) const {
  const auto records = separate_records_.find(inode_id);
  return records == separate_records_.end() ? 0 : records->second.lock_count;
}

bool FileLockTable::has_separate_record(InodeId inode_id, const Owner& owner) const {
  const auto records = separate_records_.find(inode_id);
  return records != separate_records_.end() && records->second.locks_by_owner.contains(owner);
}

void FileLockTable::store_separate_record(Transaction& transaction, InodeId inode_id, const Owner& owner,
                                          std::vector<HeldLock> locks) {
  SeparateRecords& records = separate_records_[inode_id];
  std::vector<HeldLock>& stored_locks = records.locks_by_owner[owner];
  if (stored_locks == locks) return;
  RIDGE_RECORD_BRANCH("shared locks stored separately");
  records.lock_count += locks.size() - stored_locks.size();
  stored_locks = locks;
  if (locks.empty()) records.locks_by_owner.erase(owner);
  if (records.lock_count == 0) separate_records_.erase(inode_id);
  const auto [kind, session_id, owner_id] = owner;
  store_locks(transaction, make_key(make_lock_key(inode_id), kind, session_id, owner_id), std::move(locks));
}

bool FileLockTable::replace_locks(Transaction& transaction, InodeId inode_id,
                                  const std::vector<HeldLock>& old_locks,
                                  const std::vector<HeldLock>& new_locks, bool may_separate) {
  const bool should_separate =
      separate_records_.contains(inode_id) || (may_separate && new_locks.size() >= kMinSeparatedLockCount);
  absl::flat_hash_set<Owner> exclusive_owners;
  for (const HeldLock& held : new_locks) {
    if (should_separate && held.lock.mode == LockMode::kExclusive) exclusive_owners.insert(get_owner(held));
  }
  absl::btree_map<Owner, std::vector<HeldLock>> separate_locks;
  for (const HeldLock& held : old_locks) {
    if (has_separate_record(inode_id, get_owner(held))) separate_locks.try_emplace(get_owner(held));
  }
  std::vector<HeldLock> main_locks;
  for (const HeldLock& held : new_locks) {
    const bool is_separate = should_separate && !exclusive_owners.contains(get_owner(held));
    (is_separate ? separate_locks[get_owner(held)] : main_locks).push_back(held);
  }
  for (auto& [owner, locks] : separate_locks)
    store_separate_record(transaction, inode_id, owner, std::move(locks));
  const bool has_locks = !main_locks.empty() || separate_records_.contains(inode_id);
  store_locks(transaction, make_lock_key(inode_id), std::move(main_locks));
  return has_locks;
}

}  // namespace ridge
