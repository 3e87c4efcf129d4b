#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "meta/namespace/peer_messages.h"

namespace ridge {

// The absent names that lookups have reserved (OpenOptions::should_reserve_name), by entry key. They are
// only in the leader's memory.
class NameReservations {
 public:
  // Returns kBusy if another session has reserved the name, or if there are too many reservations.
  Status reserve_name(const std::string& key, SessionId session_id);
  // Call it before the name is added. Ends the reservation of `session_id`, and returns kBusy for any other.
  Status claim_name(const std::string& key, SessionId session_id);
  // Returns the reservations in one directory, sorted by key.
  std::vector<ReservedName> list_reserved_names(InodeId directory_id) const;

 private:
  struct Reservation {
    SessionId session_id{};
    TimePoint end_time;
  };

  absl::flat_hash_map<std::string, Reservation> reservations_;
};

}  // namespace ridge
