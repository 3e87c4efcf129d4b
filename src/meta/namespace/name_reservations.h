#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "meta/namespace/peer_messages.h"
#include "replica/transaction.h"

namespace ridge {

// The absent names that lookups have reserved (OpenOptions::should_reserve_name), by entry key. They are
// stored for the next leader, where their time starts again.
class NameReservations {
 public:
  explicit NameReservations(Leadership& leadership);

  // Returns kBusy if another session has reserved the name, or if there are too many reservations.
  Status reserve_name(Transaction& transaction, const std::string& key, SessionId session_id);
  // Call it before the name is added. Ends the reservation of `session_id`, and returns kBusy for any other.
  Status claim_name(Transaction& transaction, const std::string& key, SessionId session_id);
  // Returns the reservations in one directory, sorted by key.
  std::vector<ReservedName> list_reserved_names(InodeId directory_id) const;

 private:
  struct Reservation {
    SessionId session_id{};
    TimePoint end_time;
  };

  void store_reservations(Transaction& transaction) const;

  absl::btree_map<std::string, Reservation> reservations_;
};

}  // namespace ridge
