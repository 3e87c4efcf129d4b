#include "meta/lock_holders.h"

#include <absl/cleanup/cleanup.h>

#include "base/format_version.h"
#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "meta/session_table.h"
#include "meta/shard.h"

namespace ridge {
namespace {

constexpr size_t kMaxListedForgottenCount = 16384;
constexpr Duration kRecallTimeout = 5s;

struct ForgottenHolder {
  SessionId session_id{};
  LockHolders::Record record;
};

// No session has the id 0.
std::string make_forgotten_prefix(std::optional<uint32_t> key_user_id, uint64_t location_id) {
  return make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder, SessionId{},
                  key_user_id ? uint64_t{*key_user_id} : UINT64_MAX, location_id);
}

bool is_fence_valid(const LockHolders::Record& record, const SessionFence& fence) {
  if (fence.holder_id != record.holder_id || record.lost_file_count > 0 ||
      fence.recovery_count > record.recovery_count ||
      fence.recovery_count < record.recovery_count - record.user_recovery_count)
    return false;
  return std::ranges::none_of(record.user_losses, [&](const LockHolders::UserLoss& loss) {
    return fence.user_id.value_or(loss.user_id) == loss.user_id &&
           (loss.lost_file_count > 0 || fence.recovery_count < loss.recovery_count);
  });
}

LockHolders::UserLoss& find_or_add_loss(LockHolders::Record& record, uint32_t user_id) {
  const auto loss = std::ranges::find(record.user_losses, user_id, &LockHolders::UserLoss::user_id);
  return loss != record.user_losses.end() ? *loss : record.user_losses.emplace_back(user_id);
}

}  // namespace

bool LockHolders::Record::has_lost_locks() const {
  return lost_file_count > 0 ||
         std::ranges::any_of(user_losses, [](const UserLoss& loss) { return loss.lost_file_count > 0; });
}

LockHolders::LockHolders(Shard& shard) : shard_(shard) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  const std::string prefix = make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder);
  transaction->scan(make_key(prefix, SessionId{1}), get_prefix_end(prefix),
                    [&](std::string_view key, std::string_view value) {
                      key.remove_prefix(prefix.size());
                      const auto session_id = take_key_component<SessionId>(key);
                      if (!key.empty()) return true;  // It has lost locks of one file.
                      records_[session_id] = decode_record<Record>(value);
                      if (records_[session_id].is_renewed_without_session)
                        renewal_times_[session_id] = get_time();
                      return true;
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
  if (entry == records_.end() || fence.shard_id != shard_.get_id() || !is_fence_valid(entry->second, fence))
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

Status LockHolders::add_caching_shard(Transaction& transaction, const CacheFenceRequest& request) {
  const SessionId session_id = request.fence.session_id;
  RIDGE_TRY(check_fence(request.fence));
  if (recalled_ids_.contains(session_id))
    return make_error(ErrorCode::kBusy, "another owner is taking a lock of session {}", session_id);
  // A command or a tree job outlives the mount, and must not keep its locks.
  if (const auto successor = successor_ids_.find(session_id);
      request.session_id == session_id ||
      (successor != successor_ids_.end() && successor->second == request.session_id))
    RIDGE_TRY(renew_fence(transaction, request.fence, request.session_id));
  // The reply waits for the commit that has added the shard.
  transaction.get(make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder, session_id));
  std::vector<ShardId>& shard_ids = records_.at(session_id).caching_shard_ids;
  if (std::ranges::count(shard_ids, request.requester_id) == 0) {
    shard_ids.push_back(request.requester_id);
    write_record(transaction, session_id);
  }
  return {};
}

bool LockHolders::has_cached_fences(SessionId session_id) const {
  const auto entry = records_.find(session_id);
  return entry != records_.end() && !entry->second.caching_shard_ids.empty();
}

Task<> LockHolders::recall_fences(absl::btree_set<SessionId> session_ids) {
  RIDGE_RECORD_BRANCH("fence confirmations recalled");
  recalled_ids_.insert(session_ids.begin(), session_ids.end());
  const absl::Cleanup end_recall = [&] {
    for (const SessionId session_id : session_ids) recalled_ids_.erase(recalled_ids_.find(session_id));
  };
  absl::btree_map<ShardId, std::vector<SessionId>> session_ids_by_shard;
  for (const SessionId session_id : session_ids) {
    if (!has_cached_fences(session_id)) continue;
    for (const ShardId shard_id : records_.at(session_id).caching_shard_ids)
      session_ids_by_shard[shard_id].push_back(session_id);
  }
  TaskGroup recalls;
  for (auto& [shard_id, cached_ids] : session_ids_by_shard)
    recalls.spawn(recall_from_shard(shard_id, {shard_.get_id(), std::move(cached_ids)}));
  co_await with_timeout(kRecallTimeout, recalls.join());
}

Task<> LockHolders::recall_from_shard(ShardId shard_id, RecallFencesRequest request) {
  if (!co_await shard_.get_connection().call_shard(shard_id, request)) co_return;
  const BackgroundTransaction transaction(shard_.get_leadership());
  for (const SessionId session_id : request.session_ids) {
    if (has_cached_fences(session_id) && std::erase(records_.at(session_id).caching_shard_ids, shard_id) > 0)
      write_record(*transaction, session_id);
  }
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

void LockHolders::erase_holder(Transaction& transaction, SessionId session_id, bool holds_locks) {
  if (const Record& record = records_.at(session_id);
      holds_locks && record.mount.location_id != 0 &&
      is_feature_enabled(Feature::kFormatVersion6, shard_.get_map().format_version)) {
    // A later mount with the same device number shows that the earlier one has ended.
    transaction.put(
        make_key(make_forgotten_prefix(record.key_user_id, record.mount.location_id), record.mount.device_id),
        encode(ForgottenHolder{
            session_id, {.holder_id = record.holder_id, .mount = record.mount, .user_id = record.user_id}}));
  }
  const std::string prefix = make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder, session_id);
  std::vector<std::string> keys;
  scan_prefix(transaction, prefix, [&](std::string_view suffix, std::string_view) {
    keys.push_back(prefix + std::string(suffix));
  });
  for (std::string& key : keys) transaction.erase(std::move(key));
  records_.erase(session_id);
  renewal_times_.erase(session_id);
  successor_ids_.erase(session_id);
}

std::vector<std::pair<SessionFence, LockHolders::Record>> LockHolders::list_forgotten_holders(
    Transaction& transaction, std::optional<uint32_t> key_user_id, uint64_t location_id) const {
  std::vector<std::pair<SessionFence, Record>> holders;
  const std::string prefix = make_forgotten_prefix(key_user_id, location_id);
  transaction.scan(prefix, get_prefix_end(prefix), [&](std::string_view, std::string_view value) {
    const auto [session_id, record] = decode_record<ForgottenHolder>(value);
    holders.emplace_back(SessionFence{shard_.get_id(), session_id, record.holder_id}, record);
    return holders.size() < kMaxListedForgottenCount;
  });
  return holders;
}

void LockHolders::replace_lost_file(Transaction& transaction, SessionId session_id, const UserSet& old_users,
                                    const UserSet& new_users) {
  if (old_users == new_users) return;
  Record& record = records_.at(session_id);
  for (const std::optional<uint32_t> user_id : new_users) {
    if (!old_users.contains(user_id))
      ++(user_id ? find_or_add_loss(record, *user_id).lost_file_count : record.lost_file_count);
  }
  for (const std::optional<uint32_t> user_id : old_users) {
    if (new_users.contains(user_id)) continue;
    // A delayed request from before the loss must stay invalid.
    ++record.recovery_count;
    if (user_id) {
      UserLoss& loss = find_or_add_loss(record, *user_id);
      --loss.lost_file_count;
      loss.recovery_count = record.recovery_count;
      ++record.user_recovery_count;
    } else {
      --record.lost_file_count;
      record.user_recovery_count = 0;
    }
  }
  write_record(transaction, session_id);
}

}  // namespace ridge
