#include "meta/session_table.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "cluster/connection.h"
#include "meta/records.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr uint32_t kJournalSlotCount = 256;
constexpr uint64_t kMaxJournalSizeBytes = 8 * kMiB;
// While a session's results have this size, only its oldest kReservedResultCount unacknowledged mutations may
// run. The others are kBusy. No result reaches 8 KiB.
constexpr uint64_t kMaxStoredResultBytes = 4 * kMiB;
constexpr uint64_t kReservedResultCount = 1024;
constexpr uint64_t kMaxRecordBytes = kMaxStoredResultBytes + kReservedResultCount * 8 * kKiB;
// The tags, the lengths and the sequence number of an encoded result.
constexpr uint64_t kResultOverheadBytes = 32;
constexpr size_t kPurgePageSize = 1024;
constexpr Duration kMaxPurgeInterval = 10min;

struct MinimumIssueTimeRecord {
  uint64_t issue_time_s = 0;
};

struct ActiveSessionRecord {
  Duration silence{};  // The leaders' run time since the last contact, or less.
};

std::string make_active_key(SessionId session_id) { return make_key(KeyPrefix::kActiveSession, session_id); }

std::string make_session_key(SessionId session_id) { return make_key(KeyPrefix::kSession, session_id); }

uint64_t get_result_size(const Result<std::string>& result) {
  return kResultOverheadBytes + (result ? result->size() : result.error().message.size());
}

void insert_result(SessionTable::Session& session, uint64_t sequence, Result<std::string> result) {
  const uint64_t size_bytes = get_result_size(result);
  if (session.results.try_emplace(sequence, std::move(result)).second) session.result_bytes += size_bytes;
}

std::vector<SessionId> list_active_sessions(Transaction& transaction) {
  std::vector<SessionId> session_ids;
  scan_prefix(transaction, make_key(KeyPrefix::kActiveSession), [&](std::string_view key, std::string_view) {
    session_ids.push_back(take_key_component<SessionId>(key));
  });
  return session_ids;
}

}  // namespace

void SessionTable::fence_lock_holders(Transaction& transaction) {
  for (const SessionId session_id : list_active_sessions(transaction)) {
    auto record = load_record<SessionRecord>(transaction, make_session_key(session_id));
    if (!record) continue;  // The first leader reports it.
    record->incarnation = std::max(record->incarnation + 1, get_wall_time_s());
    transaction.put(make_session_key(session_id), encode(*record));
  }
}

SessionTable::SessionTable(Leadership& leadership, const ClusterConnection& connection,
                           const ShardOptions& options)
    // The slots of earlier terms may be overwritten only after their results are in the records.
    : leadership_(leadership),
      connection_(connection),
      options_(options),
      next_slot_index_(kJournalSlotCount) {
  {
    const BackgroundTransaction transaction(leadership_);
    for (const SessionId session_id : list_active_sessions(*transaction)) {
      auto record = load_record<SessionRecord>(*transaction, make_session_key(session_id));
      if (!record) {
        report_inconsistency("an active session has no record");
        transaction->erase(make_active_key(session_id));
        continue;
      }
      Session& session = insert_session(session_id, std::move(*record));
      const Duration silence =
          load_record<ActiveSessionRecord>(*transaction, make_active_key(session_id))->silence;
      session.is_silence_stored = silence > Duration{};
      if (!RIDGE_IS_BUG_PLANTED("failover-restarts-session-timeout")) session.last_contact_time -= silence;
    }
    replay_journal(*transaction);
    minimum_issue_time_s_ =
        load_record<MinimumIssueTimeRecord>(*transaction, make_key(KeyPrefix::kMinimumIssueTime))
            .value_or(MinimumIssueTimeRecord{})
            .issue_time_s;
  }
  tasks_.spawn(expire_sessions());
  tasks_.spawn(purge_records());
}

// Replaying an item again, or in any order, changes nothing, so slots are neither erased nor ordered.
void SessionTable::replay_journal(Transaction& transaction) {
  scan_prefix(transaction, make_key(KeyPrefix::kReplyJournal), [&](std::string_view, std::string_view value) {
    for (JournalItem& item : decode_record<JournalSlot>(value).items) {
      Session* session = find_active(item.session_id);
      if (session == nullptr) continue;
      acknowledge_results(*session, item.acknowledged_sequence);
      session->newest_issue_time_s = std::max(session->newest_issue_time_s, item.issue_time_s);
      restore_result(*session, std::move(item.result));
      mark_changed(*session);
    }
  });
}

SessionTable::StoredResult SessionTable::make_stored_result(uint64_t sequence,
                                                            const Result<std::string>& result) {
  if (!result) return {.sequence = sequence, .error = result.error()};
  return {.sequence = sequence, .reply = *result};
}

void SessionTable::restore_result(Session& session, StoredResult stored) {
  if (stored.sequence <= session.acknowledged_sequence) return;
  if (stored.error) {
    insert_result(session, stored.sequence, std::move(*stored.error));
  } else {
    insert_result(session, stored.sequence, std::move(stored.reply));
  }
}

void SessionTable::acknowledge_results(Session& session, uint64_t sequence) {
  if (sequence <= session.acknowledged_sequence) return;
  session.acknowledged_sequence = sequence;
  const auto end = session.results.upper_bound(sequence);
  for (auto entry = session.results.begin(); entry != end; ++entry)
    session.result_bytes -= get_result_size(entry->second);
  session.results.erase(session.results.begin(), end);
}

SessionTable::Session& SessionTable::insert_session(SessionId session_id, SessionRecord record) {
  Session& session = sessions_[session_id] = {.id = session_id,
                                              .key_id = record.key_id,
                                              .acknowledged_sequence = record.acknowledged_sequence,
                                              .newest_issue_time_s = record.newest_issue_time_s,
                                              .keeps_files_open = record.keeps_files_open,
                                              .incarnation = record.incarnation,
                                              .last_contact_time = get_time()};
  for (StoredResult& stored : record.results) restore_result(session, std::move(stored));
  session_added_.notify_all();
  return session;
}

void SessionTable::write_record(Transaction& transaction, Session& session) {
  SessionRecord record{.key_id = session.key_id,
                       .acknowledged_sequence = session.acknowledged_sequence,
                       .newest_issue_time_s = session.newest_issue_time_s,
                       .keeps_files_open = session.keeps_files_open,
                       .write_time_s = get_wall_time_s(),
                       .incarnation = session.incarnation};
  uint64_t size_bytes = 0;
  for (const auto& [sequence, result] : session.results) {
    // Only a store of format version 1 can exceed the bound. The retry of a discarded result does not run.
    size_bytes += get_result_size(result);
    record.results.push_back(
        size_bytes <= kMaxRecordBytes
            ? make_stored_result(sequence, result)
            : StoredResult{sequence, Error{ErrorCode::kSessionExpired, "the stored result was discarded"}});
  }
  transaction.put(make_session_key(session.id), encode(record));
  session.is_changed = false;
}

void SessionTable::mark_changed(Session& session) {
  if (!std::exchange(session.is_changed, true)) changed_session_ids_.push_back(session.id);
}

SessionTable::Session* SessionTable::find_active(SessionId session_id) {
  const auto found = sessions_.find(session_id);
  return found == sessions_.end() ? nullptr : &found->second;
}

Result<SessionTable::Session*> SessionTable::activate(Transaction& transaction, const Caller& caller,
                                                      SessionId session_id) {
  if (session_id == SessionId{})
    return make_error(ErrorCode::kInvalidArgument, "the request has no session_id");
  Session* session = find_active(session_id);
  if (session == nullptr) {
    SessionRecord record = load_record<SessionRecord>(transaction, make_session_key(session_id))
                               .value_or(SessionRecord{.key_id = caller.key_id});
    if (record.key_id == caller.key_id) {
      // The clock keeps the number unique after the record has been purged.
      record.incarnation = std::max(record.incarnation + 1, get_wall_time_s());
      session = &insert_session(session_id, std::move(record));
      write_record(transaction, *session);
      transaction.put(make_active_key(session_id), {});
    }
  }
  if (session == nullptr || session->key_id != caller.key_id) {
    return make_error(ErrorCode::kPermissionDenied, "session {} belongs to another key", session_id);
  }
  record_contact(transaction, *session);
  return session;
}

void SessionTable::record_contact(Transaction& transaction, Session& session) {
  session.last_contact_time = get_time();
  if (std::exchange(session.is_silence_stored, false) &&
      !RIDGE_IS_BUG_PLANTED("contact-keeps-stored-silence"))
    transaction.put(make_active_key(session.id), {});
}

void SessionTable::record_contact(Session& session) {
  if (session.is_silence_stored) return record_contact(*BackgroundTransaction(leadership_), session);
  session.last_contact_time = get_time();
}

void SessionTable::store_silence(Session& session, TimePoint now) {
  if (!is_feature_enabled(Feature::kFormatVersion6, connection_.get_map()->format_version)) return;
  RIDGE_RECORD_BRANCH("session silence stored");
  session.is_silence_stored = true;
  const BackgroundTransaction transaction(leadership_);
  transaction->put(make_active_key(session.id), encode(ActiveSessionRecord{now - session.last_contact_time}));
}

void SessionTable::mark_as_keeping_files_open(Transaction& transaction, Session& session) {
  if (!std::exchange(session.keeps_files_open, true)) return write_record(transaction, session);
  // The read makes the reply wait until the record that another request has written is committed.
  transaction.get(make_session_key(session.id));
}

std::vector<SessionId> SessionTable::list_sessions_keeping_files_open() const {
  std::vector<SessionId> session_ids;
  for (const auto& [session_id, session] : sessions_) {
    if (session.keeps_files_open) session_ids.push_back(session_id);
  }
  std::ranges::sort(session_ids);
  return session_ids;
}

std::optional<Result<std::string>> SessionTable::find_result(Session& session, const RequestHeader& header) {
  if (header.sequence <= header.acknowledged_sequence ||
      header.sequence - header.acknowledged_sequence >= kSequenceWindow) {
    return make_error(ErrorCode::kInvalidArgument, "sequence {} is outside the window after {}",
                      header.sequence, header.acknowledged_sequence);
  }
  acknowledge_results(session, header.acknowledged_sequence);
  if (const auto stored = session.results.find(header.sequence); stored != session.results.end()) {
    RIDGE_RECORD_BRANCH("retry answered from the stored result");
    return stored->second;
  }
  if (header.sequence <= session.acknowledged_sequence) {
    return make_error(ErrorCode::kSessionExpired, "session {} has already acknowledged request {}",
                      session.id, header.sequence);
  }
  if (header.issue_time_s < minimum_issue_time_s_) {
    return make_error(ErrorCode::kSessionExpired,
                      "the request was issued at time {} s, and the shard has discarded results from before "
                      "{} s; check the client's clock",
                      header.issue_time_s, minimum_issue_time_s_);
  }
  if (session.result_bytes >= kMaxStoredResultBytes &&
      header.sequence > session.acknowledged_sequence + kReservedResultCount) {
    return make_error(ErrorCode::kBusy,
                      "session {} has {} bytes of stored results after unfinished request {}", session.id,
                      session.result_bytes, session.acknowledged_sequence + 1);
  }
  return std::nullopt;
}

void SessionTable::store_result(Session& session, const RequestHeader& header,
                                const Result<std::string>& result) {
  session.newest_issue_time_s = std::max(session.newest_issue_time_s, header.issue_time_s);
  if (RIDGE_IS_BUG_PLANTED("retry-applied-twice")) return;
  insert_result(session, header.sequence, result);
  pending_slot_.items.push_back({.session_id = session.id,
                                 .acknowledged_sequence = session.acknowledged_sequence,
                                 .issue_time_s = header.issue_time_s,
                                 .result = make_stored_result(header.sequence, result)});
  mark_changed(session);
}

void SessionTable::refuse_abandoned_requests(Session& session, const RequestHeader& header) {
  for (const uint64_t sequence : header.abandoned_sequences) {
    if (sequence <= session.acknowledged_sequence || sequence >= header.sequence ||
        session.results.contains(sequence))
      continue;
    const RequestHeader abandoned{.sequence = sequence, .issue_time_s = header.issue_time_s};
    store_result(session, abandoned, Error{ErrorCode::kSessionExpired, "the client abandoned the request"});
  }
}

bool SessionTable::has_stored_result(Transaction& transaction, const RequestHeader& header) {
  if (const Session* session = find_active(header.session_id)) {
    return header.sequence <= session->acknowledged_sequence || session->results.contains(header.sequence);
  }
  const auto record = load_record<SessionRecord>(transaction, make_session_key(header.session_id));
  return record && (header.sequence <= record->acknowledged_sequence ||
                    std::ranges::count(record->results, header.sequence, &StoredResult::sequence) > 0);
}

Status SessionTable::close(Transaction& transaction, const Caller& caller, const RequestHeader& header) {
  // Even an unknown session gets a record, so that a delayed request cannot take effect after the close.
  RIDGE_ASSIGN(Session * session, activate(transaction, caller, header.session_id));
  acknowledge_results(*session, header.acknowledged_sequence);
  end_session(transaction, *session);
  return {};
}

void SessionTable::end_session(Transaction& transaction, Session& session) {
  const SessionId session_id = session.id;
  session.keeps_files_open = false;
  write_record(transaction, session);
  transaction.erase(make_active_key(session_id));
  sessions_.erase(session_id);
  last_ended_session_id_ = session_id;
  for (const auto& hook : end_hooks_) hook(transaction, session_id);
}

void SessionTable::wait_for_session_ends(Transaction& transaction) const {
  if (last_ended_session_id_ != SessionId{}) transaction.get(make_session_key(last_ended_session_id_));
}

void SessionTable::flush_deferred_writes(Transaction& transaction) {
  if (pending_slot_.items.empty()) return;
  std::string slot = encode(pending_slot_);
  if (next_slot_index_ < kJournalSlotCount && journal_size_bytes_ + slot.size() <= kMaxJournalSizeBytes) {
    journal_size_bytes_ += slot.size();
    transaction.put(make_key(KeyPrefix::kReplyJournal, next_slot_index_++), std::move(slot));
  } else {
    for (const SessionId session_id : changed_session_ids_) {
      Session* session = find_active(session_id);
      if (session != nullptr && session->is_changed) write_record(transaction, *session);
    }
    changed_session_ids_.clear();
    next_slot_index_ = 0;
    journal_size_bytes_ = 0;
  }
  pending_slot_.items.clear();
}

Task<> SessionTable::expire_sessions() {
  const Duration min_stored_silence = options_.session_timeout / 5;
  while (true) {
    while (sessions_.empty()) co_await session_added_.wait();
    const TimePoint check_time = get_time() + options_.session_timeout / 10;
    co_await sleep_until(check_time);
    std::vector<SessionId> silent_ids;
    const TimePoint now = get_time();
    for (auto& [session_id, session] : sessions_) {
      // While this thread was paused or blocked on its disk, it could not receive keep-alives.
      session.last_contact_time = std::min(now, session.last_contact_time + (now - check_time));
      if (now - session.last_contact_time >= min_stored_silence) silent_ids.push_back(session_id);
    }
    std::ranges::sort(silent_ids);
    for (const SessionId session_id : silent_ids) {
      Session& session = sessions_.at(session_id);
      if (now - session.last_contact_time < options_.session_timeout) {
        // Idle clients let their sessions expire, and nobody waits for that.
        if (has_open_files_(session_id)) store_silence(session, now);
        continue;
      }
      const BackgroundTransaction transaction(leadership_);
      RIDGE_RECORD_BRANCH("session expired");
      end_session(*transaction, session);
    }
  }
}

Task<> SessionTable::purge_records() {
  while (true) {
    co_await sleep_for(std::min<Duration>(kMaxPurgeInterval, options_.session_retention / 4));
    for (std::optional<std::string> key = make_key(KeyPrefix::kSession); key; key = purge_page(*key)) {
      co_await leadership_.wait_for_capacity();
      co_await yield_now();
    }
  }
}

std::optional<std::string> SessionTable::purge_page(const std::string& begin_key) {
  const BackgroundTransaction transaction(leadership_);
  const auto retention_s = static_cast<uint64_t>(to_seconds(options_.session_retention));
  const uint64_t now_s = get_wall_time_s();
  std::vector<std::string> purged_keys;
  std::optional<std::string> next_key;
  size_t visited_count = 0;
  const auto visit_record = [&](std::string_view key, std::string_view value) {
    if (++visited_count > kPurgePageSize) {
      next_key = key;
      return false;
    }
    std::string_view session_id = key.substr(sizeof(KeyPrefix));
    const auto record = decode_record<SessionRecord>(value);
    // A client whose clock is ahead keeps its record longer, and so cannot raise the minimum for the others.
    const uint64_t newest_time_s = std::max(record.write_time_s, record.newest_issue_time_s);
    if (newest_time_s < now_s && now_s - newest_time_s > retention_s &&
        !sessions_.contains(take_key_component<SessionId>(session_id))) {
      minimum_issue_time_s_ = std::max(minimum_issue_time_s_, newest_time_s + 1);
      purged_keys.emplace_back(key);
    }
    return true;
  };
  transaction->scan(begin_key, get_prefix_end(make_key(KeyPrefix::kSession)), visit_record);
  if (!purged_keys.empty()) {
    transaction->put(make_key(KeyPrefix::kMinimumIssueTime),
                     encode(MinimumIssueTimeRecord{minimum_issue_time_s_}));
  }
  for (std::string& key : purged_keys) transaction->erase(std::move(key));
  return next_key;
}

}  // namespace ridge
