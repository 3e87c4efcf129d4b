#include "meta/namespace/lost_lock_table.h"

#include "base/simulation_hooks.h"
#include "meta/namespace/file_lock_table.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kMinPartitionedLockCount = RIDGE_STEP_SIZE(256);
// A part of the stored format. It is prime, because owner ids may be aligned addresses.
constexpr uint64_t kPartitionCount = 251;

LockHolders::UserSet list_lock_users(const std::vector<HeldLock>& locks) {
  LockHolders::UserSet user_ids;
  for (const HeldLock& held : locks) user_ids.insert(held.user_id);
  return user_ids;
}

}  // namespace

LostLockTable::LostLockTable(Transaction& transaction, LockHolders& holders, SessionId session_id,
                             InodeId inode_id)
    : transaction_(transaction),
      holders_(holders),
      session_id_(session_id),
      main_key_(make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder, session_id, inode_id)) {}

bool LostLockTable::has_holder_lost_locks() const {
  const auto holder = holders_.get_records().find(session_id_);
  return holder != holders_.get_records().end() && holder->second.has_lost_locks();
}

std::string LostLockTable::make_partition_key(const HeldLock& held) const {
  return make_key(main_key_, static_cast<uint8_t>(held.lock.owner_id % kPartitionCount));
}

std::vector<HeldLock> LostLockTable::load_locks(const std::string& key) const {
  return load_record<LockRecord>(transaction_, key).value_or(LockRecord{}).locks;
}

void LostLockTable::replace_locks(const std::string& key, const std::vector<HeldLock>& old_locks,
                                  std::vector<HeldLock> new_locks) {
  holders_.replace_lost_file(transaction_, session_id_, list_lock_users(old_locks),
                             list_lock_users(new_locks));
  if (new_locks.empty())
    transaction_.erase(key);
  else
    transaction_.put(key, encode(LockRecord{std::move(new_locks)}));
}

bool LostLockTable::has_locks() const {
  if (!has_holder_lost_locks()) return false;
  bool has_record = false;
  transaction_.scan(main_key_, get_prefix_end(main_key_), [&](std::string_view, std::string_view) {
    has_record = true;
    return false;
  });
  return has_record;
}

void LostLockTable::add_locks(std::vector<HeldLock> locks, bool may_partition) {
  absl::btree_map<std::string, std::vector<HeldLock>> records;
  if (may_partition && locks.size() >= kMinPartitionedLockCount) {
    for (const HeldLock& held : locks) records[make_partition_key(held)].push_back(held);
  } else {
    records[main_key_] = std::move(locks);
  }
  for (auto& [key, new_locks] : records) {
    const std::vector<HeldLock> old_locks = load_locks(key);
    new_locks.insert(new_locks.end(), old_locks.begin(), old_locks.end());
    replace_locks(key, old_locks, std::move(new_locks));
  }
}

bool LostLockTable::release_locks(const HeldLock& release) {
  if (!has_holder_lost_locks()) return false;
  bool was_lost = false;
  for (const std::string& key : {main_key_, make_partition_key(release)}) {
    const std::vector<HeldLock> old_locks = load_locks(key);
    std::vector<HeldLock> new_locks = old_locks;
    apply_lock(new_locks, release);
    if (new_locks == old_locks) continue;
    replace_locks(key, old_locks, std::move(new_locks));
    was_lost = true;
  }
  return was_lost;
}

}  // namespace ridge
