#include "meta/files/reclamation/grant_table.h"

#include <bit>

#include "base/simulation_hooks.h"
#include "protocol/file_messages.h"
#include "replica/consistency_monitor.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr size_t kRecountStepGrantCount = 1024;

char get_bit_mask(BlobId blob_id) { return static_cast<char>(1 << get_index_in_grant(blob_id) % 8); }

void set_bit(std::string& bitmap, BlobId blob_id) {
  const size_t byte_index = get_index_in_grant(blob_id) / 8;
  if (byte_index >= bitmap.size()) bitmap.resize(byte_index + 1);
  bitmap[byte_index] = static_cast<char>(bitmap[byte_index] | get_bit_mask(blob_id));
}

void clear_bit(std::string& bitmap, BlobId blob_id) {
  if (!is_in_bitmap(bitmap, blob_id))
    return report_inconsistency(fmt::format("blob {} is deleted twice", blob_id));
  char& byte = bitmap[get_index_in_grant(blob_id) / 8];
  byte = static_cast<char>(byte & ~get_bit_mask(blob_id));
  while (!bitmap.empty() && bitmap.back() == 0) bitmap.pop_back();
}

}  // namespace

GrantTable::GrantTable(Transaction& transaction, ShardId shard_id, FileTotals& totals,
                       const ChangeLogState& change_log, Duration lifetime)
    : shard_id_(shard_id), totals_(totals), change_log_(change_log), lifetime_(lifetime) {
  std::vector<std::pair<GrantId, SessionId>> grants;
  scan_key_suffixes(
      transaction, make_key(FileKey::kOpenGrant), {}, [&](std::string_view key, std::string_view value) {
        grants.emplace_back(take_key_component<GrantId>(key), take_key_component<SessionId>(value));
        return true;
      });
  for (const auto& [grant_id, session_id] : grants) {
    add_open_grant(grant_id, session_id, load_grant_record(transaction, grant_id));
  }
}

GrantTable::Record GrantTable::load_grant_record(Transaction& transaction, GrantId grant_id) {
  return load_record<Record>(transaction, make_key(FileKey::kGrant, grant_id)).value_or(Record());
}

void GrantTable::store_closed_record(Transaction& transaction, GrantId grant_id, std::string live_bitmap) {
  if (live_bitmap.empty()) {
    transaction.erase(make_key(FileKey::kGrant, grant_id));
  } else {
    transaction.put(make_key(FileKey::kGrant, grant_id), encode(Record{std::move(live_bitmap)}));
  }
}

void GrantTable::add_open_grant(GrantId grant_id, SessionId session_id, Record record) {
  open_grants_.emplace(grant_id, OpenGrant{session_id, get_time() + lifetime_, std::move(record)});
  ++open_count_by_session_[session_id];
  grant_opened_.notify_all();
}

GrantTable::OpenGrant* GrantTable::find_open_grant(SessionId session_id, GrantId grant_id) {
  const auto entry = open_grants_.find(grant_id);
  return entry == open_grants_.end() || entry->second.session_id != session_id ? nullptr : &entry->second;
}

GrantId GrantTable::get_next_grant_id() const {
  return make_grant_id(shard_id_, totals_.get().last_grant_sequence + 1);
}

Result<GrantId> GrantTable::open_grant(Transaction& transaction, SessionId session_id) {
  const auto open_count = open_count_by_session_.find(session_id);
  if (session_id != kLeaderSession && open_count != open_count_by_session_.end() &&
      open_count->second >= kMaxOpenGrantsPerSession) {
    return make_error(ErrorCode::kBusy, "the session has {} open grants on shard {}", open_count->second,
                      shard_id_);
  }
  const GrantId grant_id = get_next_grant_id();
  ++totals_.modify().last_grant_sequence;
  transaction.put(make_key(FileKey::kOpenGrant, grant_id), make_key(session_id));
  add_open_grant(grant_id, session_id, {});
  return grant_id;
}

bool GrantTable::renew_grant(SessionId session_id, GrantId grant_id) {
  OpenGrant* grant = find_open_grant(session_id, grant_id);
  if (grant != nullptr) grant->expiry_time = get_time() + lifetime_;
  return grant != nullptr;
}

void GrantTable::close_grant(Transaction& transaction, SessionId session_id, GrantId grant_id) {
  OpenGrant* grant = find_open_grant(session_id, grant_id);
  if (grant == nullptr) return;
  transaction.erase(make_key(FileKey::kOpenGrant, grant_id));
  store_closed_record(transaction, grant_id, std::move(grant->record.live_bitmap));
  open_grants_.erase(grant_id);
  if (--open_count_by_session_[session_id] == 0) open_count_by_session_.erase(session_id);
}

template <typename Predicate>
void GrantTable::close_matching_grants(Transaction& transaction, Predicate should_close) {
  std::vector<std::pair<GrantId, SessionId>> grants;
  for (const auto& [grant_id, grant] : open_grants_) {
    if (should_close(grant)) grants.emplace_back(grant_id, grant.session_id);
  }
  for (const auto& [grant_id, session_id] : grants) close_grant(transaction, session_id, grant_id);
}

void GrantTable::close_session_grants(Transaction& transaction, SessionId session_id) {
  if (!open_count_by_session_.contains(session_id)) return;
  close_matching_grants(transaction, [&](const OpenGrant& grant) { return grant.session_id == session_id; });
}

void GrantTable::close_expired_grants(Transaction& transaction) {
  const TimePoint now = get_time();
  close_matching_grants(
      transaction, [&](const OpenGrant& grant) { return grant.expiry_time <= now && grant.pin_count == 0; });
}

bool GrantTable::is_in_open_grant(SessionId session_id, BlobId blob_id) const {
  const auto entry = open_grants_.find(get_grant_id(blob_id));
  return entry != open_grants_.end() && entry->second.session_id == session_id;
}

Status GrantTable::check_claim(SessionId session_id, std::span<const BlobRef> blobs) const {
  for (size_t index = 0; index < blobs.size(); ++index) {
    const BlobId blob_id = blobs[index].blob_id;
    const auto entry = open_grants_.find(get_grant_id(blob_id));
    if (entry == open_grants_.end() || entry->second.session_id != session_id) {
      RIDGE_RECORD_BRANCH("commit refused for a closed grant");
      return make_error(ErrorCode::kGrantClosed,
                        "blob {} is not in an open grant of this session on shard {}", blob_id, shard_id_);
    }
    const Record& record = entry->second.record;
    if (is_in_bitmap(record.live_bitmap, blob_id) || is_in_bitmap(record.deleted_bitmap, blob_id) ||
        (index > 0 && blobs[index - 1].blob_id == blob_id)) {
      return make_error(ErrorCode::kInvalidArgument, "blob {} is already committed", blob_id);
    }
  }
  return {};
}

void GrantTable::mark_dirty(GrantId grant_id, OpenGrant& grant) {
  if (!std::exchange(grant.is_dirty, true)) dirty_grant_ids_.push_back(grant_id);
}

void GrantTable::count_live_change(BlobId blob_id, int sign) {
  if (recount_ && get_grant_id(blob_id) < recount_->end_grant_id) {
    recount_->live_blob_count += static_cast<uint64_t>(sign);
  }
}

void GrantTable::mark_live(BlobId blob_id) {
  OpenGrant& grant = open_grants_.at(get_grant_id(blob_id));
  set_bit(grant.record.live_bitmap, blob_id);
  mark_dirty(get_grant_id(blob_id), grant);
  count_live_change(blob_id, 1);
}

void GrantTable::mark_live_in_closed_grant(Transaction& transaction, BlobId blob_id) {
  Record record = load_grant_record(transaction, get_grant_id(blob_id));
  set_bit(record.live_bitmap, blob_id);
  store_closed_record(transaction, get_grant_id(blob_id), std::move(record.live_bitmap));
  count_live_change(blob_id, 1);
}

void GrantTable::mark_deleted(Transaction& transaction, std::span<const BlobId> blob_ids) {
  for (auto blob_id = blob_ids.begin(); blob_id != blob_ids.end();) {
    const GrantId grant_id = get_grant_id(*blob_id);
    const auto open_entry = open_grants_.find(grant_id);
    const bool is_open = open_entry != open_grants_.end();
    Record closed_record = is_open ? Record() : load_grant_record(transaction, grant_id);
    Record& record = is_open ? open_entry->second.record : closed_record;
    for (; blob_id != blob_ids.end() && get_grant_id(*blob_id) == grant_id; ++blob_id) {
      if (is_in_bitmap(record.live_bitmap, *blob_id)) count_live_change(*blob_id, -1);
      clear_bit(record.live_bitmap, *blob_id);
      set_bit(record.deleted_bitmap, *blob_id);
    }
    if (is_open) {
      mark_dirty(grant_id, open_entry->second);
    } else {
      store_closed_record(transaction, grant_id, std::move(record.live_bitmap));
    }
  }
}

GrantState GrantTable::get_grant_state(Transaction& transaction, GrantId grant_id) const {
  if (get_shard_id(grant_id) == shard_id_ &&
      grant_id >= get_grant_id(get_first_change_log_blob_id(shard_id_))) {
    // Targets ask again in each full pass, and so delete the blobs of the change log once they have expired.
    const BlobId first_live_id = get_first_page_blob_id(shard_id_, change_log_.first_page_number);
    std::string bitmap(get_grant_id(first_live_id) > grant_id ? 0 : kBlobsPerGrant / 8, '\xff');
    if (get_grant_id(first_live_id) == grant_id) {
      for (uint64_t index = 0; index < get_index_in_grant(first_live_id); ++index)
        clear_bit(bitmap, make_blob_id(grant_id, index));
    }
    return {grant_id, true, std::move(bitmap)};
  }
  if (get_shard_id(grant_id) != shard_id_ || to_integer(grant_id) % kBlobsPerGrant != 0 ||
      grant_id >= get_next_grant_id() || open_grants_.contains(grant_id)) {
    return {.grant_id = grant_id};
  }
  if (grant_id <= make_grant_id(shard_id_, totals_.get().restored_grant_sequence) &&
      change_log_.newer_blob_retention > 0s && !RIDGE_IS_BUG_PLANTED("restore-collects-newer-blobs")) {
    return {.grant_id = grant_id};
  }
  // Closing writes this key, so the read waits until the closing is committed.
  return {grant_id, true, load_grant_record(transaction, grant_id).live_bitmap};
}

bool GrantTable::is_blob_live(Transaction& transaction, BlobId blob_id) const {
  const auto open_entry = open_grants_.find(get_grant_id(blob_id));
  if (open_entry != open_grants_.end()) return is_in_bitmap(open_entry->second.record.live_bitmap, blob_id);
  return is_in_bitmap(load_grant_record(transaction, get_grant_id(blob_id)).live_bitmap, blob_id);
}

Result<uint64_t> GrantTable::count_live_blobs(std::string_view value) {
  RIDGE_ASSIGN(const auto record, decode<Record>(value));
  uint64_t blob_count = 0;
  for (const char byte : record.live_bitmap) blob_count += std::popcount(static_cast<uint8_t>(byte));
  return blob_count;
}

bool GrantTable::continue_recount(Transaction& transaction) {
  flush(transaction);
  const GrantId first_grant_id = std::exchange(recount_->end_grant_id, GrantId{UINT64_MAX});
  size_t grant_count = 0;
  scan_key_suffixes(transaction, make_key(FileKey::kGrant), make_key(first_grant_id),
                    [&](std::string_view key, std::string_view value) {
                      if (grant_count++ == kRecountStepGrantCount) {
                        recount_->end_grant_id = take_key_component<GrantId>(key);
                        return false;
                      }
                      recount_->live_blob_count += expect_value(count_live_blobs(value));
                      return true;
                    });
  return grant_count <= kRecountStepGrantCount;
}

void GrantTable::flush(Transaction& transaction) {
  for (const GrantId grant_id : dirty_grant_ids_) {
    const auto entry = open_grants_.find(grant_id);
    if (entry == open_grants_.end()) continue;
    entry->second.is_dirty = false;
    transaction.put(make_key(FileKey::kGrant, grant_id), encode(entry->second.record));
  }
  dirty_grant_ids_.clear();
}

}  // namespace ridge
