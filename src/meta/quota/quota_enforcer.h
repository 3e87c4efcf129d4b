#pragma once

#include <map>

#include "meta/quota/demand_table.h"
#include "meta/quota/tree_tracker.h"

namespace ridge {

// Returns kQuotaExceeded if a member that grows would pass its limit.
Status check_limit(QuotaKey key, Usage limit, Usage usage, Usage growth);

// Keeps each tree, user and group within its quota. A shard lets its part of one grow only within a
// reservation. To get one, it first announces it and then reads those of the other shards. Of two shards that
// do so at once, at least one sees the other, so the sum stays within the limit. Reservations are not stored.
class QuotaEnforcer {
 public:
  // What a check needs before it can succeed: the trees of a directory, or else a reservation.
  struct Demand {
    InodeId directory_id{};
    QuotaKey key;
    Usage growth;
    uint64_t own_orphan_bytes = 0;  // Of the file that grows, if it has no name.
  };

  explicit QuotaEnforcer(Shard& shard) : shard_(shard) {}

  TreeTracker& get_tracker() { return tracker_; }
  DemandTable& get_demands() { return demands_; }

  // Call it before a directory's usage grows, possibly by a move from `source_directory_ids`. A failure is
  // kBusy and leaves a Demand. Shard awaits that, and then refuses the request or lets its sender repeat it.
  Status check_growth(Transaction& transaction, InodeId directory_id, Usage growth,
                      std::initializer_list<InodeId> source_directory_ids = {});
  // The same for the user and the group of `inode`, unless `source` has them too.
  Status check_owner_growth(Transaction& transaction, const Inode& inode, Usage growth,
                            const Inode* source = nullptr);
  // Both, for the trees and the owners of `inode`.
  Status check_inode_growth(Transaction& transaction, const Inode& inode, Usage growth,
                            const Inode* source = nullptr);
  // The same for a file that is going to have `mirrors`.
  Status check_mirrors(Transaction& transaction, const Inode& inode, std::span<const Mirror> mirrors);
  // The same for a file that is going to have `size`, with the bytes of `source` if that is set.
  Status check_size(Transaction& transaction, const Inode& inode, uint64_t size,
                    const Inode* source = nullptr);
  // The same for the bytes of a removed file whose charge has ended, before it is opened again.
  Status check_uncharged_bytes(Transaction& transaction, const Inode& inode);
  // True if the last known usage of a quota of the file leaves no room for `byte_count`. It asks no shard.
  bool is_known_to_lack_room(Transaction& transaction, const Inode& inode, uint64_t byte_count);
  // Returns InodeReply::quota_room_bytes, which is zero while the file's trees are unknown. It asks no shard.
  std::optional<uint64_t> get_reserved_room(Transaction& transaction, const Inode& inode);
  std::optional<Demand> take_demand() { return std::exchange(demand_, std::nullopt); }
  // Returns kQuotaExceeded only if the usage that the shards reported after the call leaves no room. If
  // files without a name take that room, it first returns make_close_wait_error().
  // The request of `header` enters get_demands().
  Task<Status> satisfy_demand(const RequestHeader& header, Demand demand);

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
    // The number and the bytes of the files without a name at the last poll.
    std::pair<int64_t, uint64_t> orphan_totals;
    std::optional<TimePoint> close_wait_start_time;  // Of the first wait for these `orphan_totals`.
    Semaphore mutex{1};
  };

  Result<TreeList> get_trees(Transaction& transaction, InodeId directory_id);
  Usage get_own_usage(Transaction& transaction, QuotaKey key);
  Status check_reservation(Transaction& transaction, QuotaKey key, Usage growth);
  Usage get_granted(const Reservation& reservation) const;
  Task<Result<GetReservationRequest::Reply>> poll_peers(QuotaKey key, bool should_release);
  Task<Status> reserve_growth(QuotaKey key, Usage limit, Usage growth, bool should_release);
  Task<Status> reserve_demand(const Demand& demand);
  bool may_gain_room_from_closes(const Demand& demand);

  Shard& shard_;
  TreeTracker tracker_{shard_};
  std::map<QuotaKey, Reservation> reservations_;
  std::optional<Demand> demand_;
  DemandTable demands_;
};

}  // namespace ridge
