#include "meta/namespace/name_reservations.h"

#include "base/key_encoding.h"
#include "base/simulation_hooks.h"
#include "meta/records.h"
#include "protocol/namespace_messages.h"
#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr size_t kMaxReservationCount = 4096;
// The owner of a reservation first has to find the new leader.
constexpr Duration kRestoredReservationTime = 2 * kNameReservationTime;

struct NameReservationRecord {
  std::vector<ReservedName> names;
};

}  // namespace

NameReservations::NameReservations(Leadership& leadership) {
  const BackgroundTransaction transaction(leadership);
  const std::string key = make_key(KeyPrefix::kNameReservations);
  const auto record = load_record<NameReservationRecord>(*transaction, key);
  if (!record) return;
  for (const auto& [entry_key, session_id] : record->names)
    reservations_[entry_key] = {session_id, get_time() + kRestoredReservationTime};
  transaction->erase(key);
}

void NameReservations::store_reservations(Transaction& transaction) const {
  NameReservationRecord record;
  for (const auto& [key, reservation] : reservations_) record.names.push_back({key, reservation.session_id});
  if (record.names.empty())
    transaction.erase(make_key(KeyPrefix::kNameReservations));
  else
    transaction.put(make_key(KeyPrefix::kNameReservations), encode(record));
}

Status NameReservations::reserve_name(Transaction& transaction, const std::string& key,
                                      SessionId session_id) {
  RIDGE_TRY(claim_name(transaction, key, session_id));
  const TimePoint now = get_time();
  absl::erase_if(reservations_, [now](const auto& entry) { return now >= entry.second.end_time; });
  if (reservations_.size() >= kMaxReservationCount)
    return make_error(ErrorCode::kBusy, "the shard has {} reserved names", kMaxReservationCount);
  reservations_[key] = {session_id, now + kNameReservationTime};
  store_reservations(transaction);
  return {};
}

Status NameReservations::claim_name(Transaction& transaction, const std::string& key, SessionId session_id) {
  if (reservations_.empty() || RIDGE_IS_BUG_PLANTED("name-reservation-ignored")) return {};
  const auto entry = reservations_.find(key);
  if (entry == reservations_.end()) return {};
  if (entry->second.session_id != session_id && get_time() < entry->second.end_time) {
    RIDGE_RECORD_BRANCH("request waited for a reserved name");
    return Error{ErrorCode::kBusy, "the name is reserved for a create of another session"};
  }
  reservations_.erase(entry);
  store_reservations(transaction);
  return {};
}

std::vector<ReservedName> NameReservations::list_reserved_names(InodeId directory_id) const {
  const std::string prefix = make_key(KeyPrefix::kEntry, directory_id);
  std::vector<ReservedName> names;
  for (const auto& [key, reservation] : reservations_) {
    if (key.starts_with(prefix) && get_time() < reservation.end_time)
      names.push_back({key, reservation.session_id});
  }
  return names;
}

}  // namespace ridge
