#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "meta/fence_messages.h"
#include "replica/transaction.h"

namespace ridge {

class Shard;

// The sessions that have taken a lock on one shard. A holder outlasts its session, and so do its locks until
// another owner asks for them. It decides whether a SessionFence is valid (journal/415-fence-the-mount.md).
class LockHolders {
 public:
  // Values of HeldLock::user_id.
  using UserSet = absl::btree_set<std::optional<uint32_t>>;

  struct UserLoss {
    uint32_t user_id = 0;
    uint64_t lost_file_count = 0;
    uint64_t recovery_count = 0;  // That of the Record, after this user's last recovery.
  };

  struct Record {
    bool has_lost_locks() const;

    uint64_t holder_id = 0;
    uint64_t recovery_count = 0;
    // The records of LostLockTable with a lock that has no user.
    uint64_t lost_file_count = 0;
    uint64_t creation_time_s = 0;
    MountIdentity mount;
    std::optional<uint32_t> key_user_id;  // Of a user key.
    std::optional<uint32_t> user_id;      // Of the lock owners, if all had the same.
    bool is_renewed_without_session = false;
    // Both are for the locks with a user, since format version 6.
    std::vector<UserLoss> user_losses;
    uint64_t user_recovery_count = 0;  // Since the last recovery of a lock without a user.
    // The shards that may have a confirmation of one of its fences. Since format version 6.
    std::vector<ShardId> caching_shard_ids;
  };

  // Reads the holders in a transaction of its own.
  explicit LockHolders(Shard& shard);

  const absl::btree_map<SessionId, Record>& get_records() const { return records_; }
  // SessionFence::holder_id is zero if the session is no holder.
  SessionFence get_fence(SessionId session_id) const;
  Status check_fence(const SessionFence& fence) const;
  // After a success, the holder loses no lock for a session timeout, unless it closes its session.
  Status renew_fence(Transaction& transaction, const SessionFence& fence, SessionId caller_session_id);
  // It renews the fence only for its own session and for its successor. Returns kBusy during a recall.
  Status add_caching_shard(Transaction& transaction, const CacheFenceRequest& request);
  // The session `successor_id` is the next mount at the path of the holder `session_id`.
  void set_successor(SessionId session_id, SessionId successor_id) {
    successor_ids_[session_id] = successor_id;
  }
  // True if other owners may take the session's locks, once no shard caches its fences.
  bool is_expired(SessionId session_id) const;
  bool has_cached_fences(SessionId session_id) const;
  // Afterwards has_cached_fences() is false for `session_ids`, unless a shard has not answered in time.
  Task<> recall_fences(absl::btree_set<SessionId> session_ids);

  // `record` is used if the session is no holder yet.
  void add_holder(Transaction& transaction, SessionId session_id, Record record);
  // If a mount `holds_locks`, its record stays in the store for list_forgotten_holders().
  void erase_holder(Transaction& transaction, SessionId session_id, bool holds_locks);
  // Returns the mounts at `location_id` that were erased with locks, at most one for each device number.
  // Their fences are invalid.
  std::vector<std::pair<SessionFence, Record>> list_forgotten_holders(Transaction& transaction,
                                                                      std::optional<uint32_t> key_user_id,
                                                                      uint64_t location_id) const;
  // The users of the session's lost locks in one record change from `old_users` to `new_users`.
  void replace_lost_file(Transaction& transaction, SessionId session_id, const UserSet& old_users,
                         const UserSet& new_users);

 private:
  void write_record(Transaction& transaction, SessionId session_id) const;
  Task<> recall_from_shard(ShardId shard_id, RecallFencesRequest request);

  Shard& shard_;
  absl::btree_map<SessionId, Record> records_;
  absl::btree_map<SessionId, TimePoint> renewal_times_;  // Of the holders with `is_renewed_without_session`.
  absl::btree_map<SessionId, SessionId> successor_ids_;
  absl::btree_multiset<SessionId> recalled_ids_;  // The arguments of the running calls of recall_fences().
};

}  // namespace ridge
