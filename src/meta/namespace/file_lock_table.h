#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <tuple>
#include <vector>

#include "meta/namespace/lock_list.h"
#include "replica/transaction.h"

namespace ridge {

struct LockRecord {
  std::vector<HeldLock> locks;
};

// The stored locks of one shard. A file has them in one record. If they are many, each owner with only shared
// locks has a separate record, which is also in memory, so that its requests do not read or write the others.
class FileLockTable {
 public:
  using LockPredicate = absl::FunctionRef<bool(const HeldLock&)>;

  // Of one file. The transaction that takes them from expired sessions writes them all.
  static constexpr size_t kMaxSeparateLockCount = 262144;

  // Call it once, first. Passes each stored lock to `visitor`.
  void recover_locks(Transaction& transaction, absl::FunctionRef<void(InodeId, const HeldLock&)> visitor);

  // Returns the file's own record. Each change writes its key, so this also makes `transaction` depend on the
  // separate records.
  static std::vector<HeldLock> load_main_locks(Transaction& transaction, InodeId inode_id);
  // Appends the separate records of the owner of `request`, and of the owners that conflict with it. These
  // end with the first whose last lock satisfies `is_last`.
  void append_separate_locks(std::vector<HeldLock>& locks, InodeId inode_id, const HeldLock& request,
                             LockPredicate is_last) const;
  std::vector<HeldLock> load_all_locks(Transaction& transaction, InodeId inode_id) const;
  size_t count_separate_locks(InodeId inode_id) const;

  // `old_locks` are the main record and any whole separate records. Returns true if the file still has a
  // lock. `may_separate` requires format version 6.
  bool replace_locks(Transaction& transaction, InodeId inode_id, const std::vector<HeldLock>& old_locks,
                     const std::vector<HeldLock>& new_locks, bool may_separate);

 private:
  using Owner = std::tuple<LockKind, SessionId, uint64_t>;
  struct SeparateRecords {
    absl::btree_map<Owner, std::vector<HeldLock>> locks_by_owner;
    size_t lock_count = 0;
  };

  static Owner get_owner(const HeldLock& held) {
    return {held.lock.kind, held.session_id, held.lock.owner_id};
  }
  bool has_separate_record(InodeId inode_id, const Owner& owner) const;
  // Empty `locks` erase the record.
  void store_separate_record(Transaction& transaction, InodeId inode_id, const Owner& owner,
                             std::vector<HeldLock> locks);

  absl::flat_hash_map<InodeId, SeparateRecords> separate_records_;  // None is empty.
};

}  // namespace ridge
