#pragma once

#include "meta/lock_holders.h"
#include "meta/namespace/lock_list.h"

namespace ridge {

// The lost locks of one session on one file, within one transaction. They are in one record. If many are lost
// at once, they are partitioned by owner, so that a release does not rewrite all others. Each record counts
// as a lost file in LockHolders.
class LostLockTable {
 public:
  LostLockTable(Transaction& transaction, LockHolders& holders, SessionId session_id, InodeId inode_id);

  bool has_locks() const;
  // The session is a holder. `may_partition` requires format version 6.
  void add_locks(std::vector<HeldLock> locks, bool may_partition);
  // Returns true if `release` has covered a lost lock.
  bool release_locks(const HeldLock& release);

 private:
  bool has_holder_lost_locks() const;
  std::string make_partition_key(const HeldLock& held) const;
  std::vector<HeldLock> load_locks(const std::string& key) const;
  void replace_locks(const std::string& key, const std::vector<HeldLock>& old_locks,
                     std::vector<HeldLock> new_locks);

  Transaction& transaction_;
  LockHolders& holders_;
  const SessionId session_id_;
  const std::string main_key_;  // A prefix of the partitions' keys.
};

}  // namespace ridge
