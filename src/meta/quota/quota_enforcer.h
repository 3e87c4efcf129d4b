#pragma once

#include "meta/quota/tree_tracker.h"

namespace ridge {

// Returns kQuotaExceeded if a member that grows would pass its limit.
Status check_limit(Usage limit, Usage usage, Usage growth);

// Keeps each tree within its quota. A shard lets its part of a tree grow only within a reservation. To get
// one, it first announces it and then reads those of the other shards. Of two shards that do so at once, at
// least one sees the other, so the sum stays within the limit. Reservations are not stored.
class QuotaEnforcer {
 public:
  // What a check needs before it can succeed: the trees of a directory, or else a reservation.
  struct Demand {
    InodeId directory_id{};
    InodeId tree_id{};
    Usage growth;
  };

  explicit QuotaEnforcer(Shard& shard) : shard_(shard) {}

  TreeTracker& get_tracker() { return tracker_; }

  // Call it before a directory's usage grows, possibly by a move from `source_directory_ids`. A failure is
  // kBusy and leaves a Demand. Shard awaits that, and then refuses the request or lets its sender repeat it.
  Status check_growth(Transaction& transaction, InodeId directory_id, Usage growth,
                      std::initializer_list<InodeId> source_directory_ids = {});
  // The same for a file that is going to have `size`.
  Status check_size(Transaction& transaction, const Inode& inode, uint64_t size);
  // True if the last known usage of a tree above the file leaves no room for `byte_count`. It asks no shard.
  bool is_known_to_lack_room(Transaction& transaction, const Inode& inode, uint64_t byte_count);
  std::optional<Demand> take_demand() { return std::exchange(demand_, std::nullopt); }
  // Returns kQuotaExceeded only if the usage that the shards reported after the call leaves no room.
  Task<Status> satisfy_demand(Demand demand);

  Task<Result<GetReservationRequest::Reply>> get_reservation(const Identity& identity,
                                                             GetReservationRequest request);

 private:
  struct Reservation {
    Usage granted;
    Usage required;  // The part of `granted` that a waiting request needs.
    Usage announced;
    uint64_t table_version = 0;
    TimePoint grant_time;
    bool is_usage_exact = false;
    // The sum of the other shards' usage, and when they were last asked to release their reservations.
    Usage peer_usage;
    TimePoint poll_time = TimePoint::min();
    Semaphore mutex{1};
  };

  Result<TreeList> get_trees(Transaction& transaction, InodeId directory_id);
  Usage get_own_usage(Transaction& transaction, InodeId tree_id);
  Usage get_granted(const Reservation& reservation) const;
  Task<Result<GetReservationRequest::Reply>> poll_peers(InodeId tree_id, bool should_release);
  Task<Status> reserve_growth(Quota quota, Usage growth, bool should_release);

  Shard& shard_;
  TreeTracker tracker_{shard_};
  absl::node_hash_map<InodeId, Reservation> reservations_;
  std::optional<Demand> demand_;
};

}  // namespace ridge
