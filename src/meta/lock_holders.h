#pragma once

#include <absl/container/btree_map.h>

#include "protocol/session_messages.h"
#include "replica/transaction.h"

namespace ridge {

class Shard;

// The sessions that have taken a lock on one shard. A holder outlasts its session, and so do its locks until
// another owner asks for them. It decides whether a SessionFence is valid (journal/415-fence-the-mount.md).
class LockHolders {
 public:
  struct Record {
    uint64_t holder_id = 0;
    uint64_t recovery_count = 0;
    uint64_t lost_file_count = 0;  // The files with a lost lock that its owner has not released.
    uint64_t creation_time_s = 0;
    MountIdentity mount;
    std::optional<uint32_t> key_user_id;  // Of a user key.
    std::optional<uint32_t> user_id;      // Of the lock owners, if all had the same.
    bool is_renewed_without_session = false;
  };

  // Reads the holders in a transaction of its own.
  explicit LockHolders(Shard& shard);

  const absl::btree_map<SessionId, Record>& get_records() const { return records_; }
  // SessionFence::holder_id is zero if the session is no holder.
  SessionFence get_fence(SessionId session_id) const;
  Status check_fence(const SessionFence& fence) const;
  // After a success, the holder loses no lock for a session timeout, unless it closes its session.
  Status renew_fence(Transaction& transaction, const SessionFence& fence, SessionId caller_session_id);
  // True if other owners may take the session's locks.
  bool is_expired(SessionId session_id) const;

  // `record` is used if the session is no holder yet.
  void add_holder(Transaction& transaction, SessionId session_id, Record record);
  void erase_holder(Transaction& transaction, SessionId session_id);
  void add_lost_file(Transaction& transaction, SessionId session_id);
  void remove_lost_file(Transaction& transaction, SessionId session_id);

 private:
  void write_record(Transaction& transaction, SessionId session_id) const;

  Shard& shard_;
  absl::btree_map<SessionId, Record> records_;
  absl::btree_map<SessionId, TimePoint> renewal_times_;  // Of the holders with `is_renewed_without_session`.
};

}  // namespace ridge
