#include "meta/lock_holders.h"

#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "meta/session_table.h"
#include "meta/shard.h"

namespace ridge {

LockHolders::LockHolders(Shard& shard) : shard_(shard) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  scan_prefix(*transaction, make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder),
              [&](std::string_view key, std::string_view value) {
                const auto session_id = take_key_component<SessionId>(key);
                if (!key.empty()) return;  // It has the lost locks of one file.
                records_[session_id] = decode_record<Record>(value);
                if (records_[session_id].is_renewed_without_session) renewal_times_[session_id] = get_time();
              });
}

void LockHolders::write_record(Transaction& transaction, SessionId session_id) const {
  transaction.put(make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder, session_id),
                  encode(records_.at(session_id)));
}

SessionFence LockHolders::get_fence(SessionId session_id) const {
  const auto entry = records_.find(session_id);
  if (entry == records_.end()) return {shard_.get_id(), session_id};
  return {shard_.get_id(), session_id, entry->second.holder_id, entry->second.recovery_count};
}

Status LockHolders::check_fence(const SessionFence& fence) const {
  const auto entry = records_.find(fence.session_id);
  if (entry == records_.end() || entry->second.lost_file_count > 0 || fence != get_fence(fence.session_id))
    return make_lost_lock_error();
  return {};
}

Status LockHolders::renew_fence(Transaction& transaction, const SessionFence& fence,
                                SessionId caller_session_id) {
  RIDGE_TRY(check_fence(fence));
  SessionTable::Session* session = shard_.get_sessions().find_active(fence.session_id);
  if (session != nullptr && fence.session_id == caller_session_id) {
    SessionTable::record_contact(transaction, *session);
    // The reply waits for the commit that has resumed the session or discarded its stored silence.
    transaction.get(make_key(KeyPrefix::kActiveSession, fence.session_id));
    return {};
  }
  // The session's other resources must not last as long as the next mount at its path.
  RIDGE_RECORD_BRANCH("lock renewed without its session");
  if (!RIDGE_IS_BUG_PLANTED("confirmed-lock-is-not-renewed")) renewal_times_[fence.session_id] = get_time();
  transaction.get(make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder, fence.session_id));
  if (!std::exchange(records_.at(fence.session_id).is_renewed_without_session, true))
    write_record(transaction, fence.session_id);
  return {};
}

bool LockHolders::is_expired(SessionId session_id) const {
  const auto renewal = renewal_times_.find(session_id);
  return !shard_.is_session_alive(session_id) &&
         (renewal == renewal_times_.end() ||
          get_time() >= renewal->second + shard_.get_options().session_timeout);
}

void LockHolders::add_holder(Transaction& transaction, SessionId session_id, Record record) {
  const auto [entry, is_new] = records_.try_emplace(session_id, record);
  if (is_new) {
    // The id permits renewals, so it must not be predictable.
    uint64_t& holder_id = entry->second.holder_id;
    get_runtime().fill_secure_random({reinterpret_cast<char*>(&holder_id), sizeof(holder_id)});
    holder_id |= 1;
    entry->second.creation_time_s = get_wall_time_s();
  } else if (entry->second.user_id && entry->second.user_id != record.user_id) {
    entry->second.user_id.reset();
  } else {
    return;
  }
  write_record(transaction, session_id);
}

void LockHolders::erase_holder(Transaction& transaction, SessionId session_id) {
  const std::string prefix = make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder, session_id);
  std::vector<std::string> keys;
  scan_prefix(transaction, prefix, [&](std::string_view suffix, std::string_view) {
    keys.push_back(prefix + std::string(suffix));
  });
  for (std::string& key : keys) transaction.erase(std::move(key));
  records_.erase(session_id);
  renewal_times_.erase(session_id);
}

void LockHolders::add_lost_file(Transaction& transaction, SessionId session_id) {
  ++records_.at(session_id).lost_file_count;
  write_record(transaction, session_id);
}

void LockHolders::remove_lost_file(Transaction& transaction, SessionId session_id) {
  Record& record = records_.at(session_id);
  --record.lost_file_count;
  // A delayed request from before the loss must stay invalid.
  ++record.recovery_count;
  write_record(transaction, session_id);
}

}  // namespace ridge
