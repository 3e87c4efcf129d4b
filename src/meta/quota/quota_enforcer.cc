#include "meta/quota/quota_enforcer.h"

#include <absl/cleanup/cleanup.h>
#include <absl/numeric/int128.h>

#include "base/simulation_hooks.h"
#include "meta/quota/reservation_poller.h"
#include "meta/records.h"
#include "protocol/close_wait.h"

namespace ridge {
namespace {

constexpr std::array kMembers = {&Usage::byte_count, &Usage::file_count, &Usage::stored_bytes};
// The request that caused a reservation is repeated within this time, so no shard can release it earlier.
constexpr Duration kMinReservationTime = 300ms;
// A prepared removal may be about to free space. But it may also belong to the rename that caused the poll.
constexpr Duration kMaxPreparedChangeWait = 100ms;

// Also includes the charged extended attributes.
uint64_t get_orphan_bytes(Usage usage) {
  return usage.orphan_count > 0 ? usage.byte_count - usage.totals.logical_bytes : 0;
}

Usage get_maximum(Usage left, Usage right) {
  Usage maximum = left.get_saturated_counts();
  for (const auto member : kMembers)
    maximum.*member = std::max(maximum.*member, right.get_saturated_counts().*member);
  return maximum;
}

Usage get_minimum(Usage left, Usage right) {
  return left.get_saturated_counts() + right.get_saturated_counts() - get_maximum(left, right);
}

// True if each member that grows and has a limit stays within `bound`.
bool is_within_bound(Usage limit, Usage usage, Usage growth, Usage bound) {
  return std::ranges::all_of(kMembers, [&](auto member) {
    return limit.*member == 0 || growth.get_saturated_counts().*member == 0 ||
           (usage + growth).get_saturated_counts().*member <= bound.*member;
  });
}

QuotaKey make_tree_key(InodeId tree_id) { return {QuotaKind::kTree, to_integer(tree_id)}; }

std::array<QuotaKey, 2> list_owner_keys(const Inode& inode) {
  return {{{QuotaKind::kUser, inode.user_id}, {QuotaKind::kGroup, inode.group_id}}};
}

}  // namespace

Status check_limit(QuotaKey key, Usage limit, Usage usage, Usage growth) {
  for (const auto member : kMembers) {
    Usage member_limit;
    member_limit.*member = limit.*member;
    if (is_within_bound(member_limit, usage, growth, limit)) continue;
    return make_error(
        ErrorCode::kQuotaExceeded,
        "disk quota exceeded: {} may hold {} {}, has {} and would get {} more; see 'ridge quota'",
        key.kind == QuotaKind::kTree ? "a directory above it" : format_owner(key), limit.*member,
        member == &Usage::file_count   ? "files"
        : member == &Usage::byte_count ? "bytes"
                                       : "bytes with mirrors and parity",
        usage.get_saturated_counts().*member, growth.get_saturated_counts().*member);
  }
  return {};
}

Result<TreeList> QuotaEnforcer::get_trees(Transaction& transaction, InodeId directory_id) {
  if (directory_id == InodeId{}) return TreeList();
  if (const TreeList* tree_ids = shard_.get_inodes().get_ledger().find_trees(transaction, directory_id))
    return *tree_ids;
  demand_ = {.directory_id = directory_id};
  return make_error(ErrorCode::kBusy, "the quotas above the directory are not known yet");
}

Usage QuotaEnforcer::get_own_usage(Transaction& transaction, QuotaKey key) {
  return shard_.get_inodes().get_ledger().get_counter(transaction, get_counter_key(key)).usage;
}

Usage QuotaEnforcer::get_granted(const Reservation& reservation) const {
  const bool is_valid =
      reservation.table_version == tracker_.get_table().version &&
      (reservation.is_usage_exact || get_time() < reservation.grant_time + kMinReservationTime);
  return is_valid ? reservation.granted : Usage();
}

Status QuotaEnforcer::check_reservation(Transaction& transaction, QuotaKey key, Usage growth) {
  const Usage* limit = tracker_.find_limit(key);
  if (limit == nullptr ||
      is_within_bound(*limit, get_own_usage(transaction, key), growth, get_granted(reservations_[key])))
    return {};
  demand_ = {.key = key, .growth = growth};
  return make_error(ErrorCode::kBusy, "the shards have not yet reserved the quota");
}

Status QuotaEnforcer::check_growth(Transaction& transaction, InodeId directory_id, Usage growth,
                                   std::initializer_list<InodeId> source_directory_ids) {
  if (tracker_.get_table().quotas.empty() || growth == Usage() ||
      std::ranges::count(source_directory_ids, directory_id) > 0)
    return {};
  RIDGE_ASSIGN(const TreeList tree_ids, get_trees(transaction, directory_id));
  TreeList source_tree_ids;
  for (const InodeId source_id : source_directory_ids) {
    RIDGE_ASSIGN(const TreeList ids, get_trees(transaction, source_id));
    source_tree_ids.insert(source_tree_ids.end(), ids.begin(), ids.end());
  }
  for (const InodeId tree_id : tree_ids) {
    if (std::ranges::count(source_tree_ids, tree_id) == 0)
      RIDGE_TRY(check_reservation(transaction, make_tree_key(tree_id), growth));
  }
  return {};
}

Status QuotaEnforcer::check_owner_growth(Transaction& transaction, const Inode& inode, Usage growth,
                                         const Inode* source) {
  for (const QuotaKey key : list_owner_keys(inode)) {
    if (source == nullptr || std::ranges::count(list_owner_keys(*source), key) == 0)
      RIDGE_TRY(check_reservation(transaction, key, growth));
  }
  return {};
}

Status QuotaEnforcer::check_inode_growth(Transaction& transaction, const Inode& inode, Usage growth,
                                         const Inode* source) {
  Status status = check_growth(transaction, get_parent_id(inode), growth,
                               {source != nullptr ? get_parent_id(*source) : InodeId{}});
  if (status) status = check_owner_growth(transaction, inode, growth, source);
  if (!status && inode.links.empty()) demand_->own_orphan_bytes = get_charge(inode).usage.byte_count;
  return status;
}

Status QuotaEnforcer::check_mirrors(Transaction& transaction, const Inode& inode,
                                    std::span<const Mirror> mirrors) {
  const Usage old_usage = get_charge(inode).usage - Usage{.byte_count = inode.charged_xattr_bytes,
                                                          .stored_bytes = inode.charged_xattr_bytes};
  const Usage growth = get_content_usage(mirrors, old_usage.byte_count) - old_usage;
  if (growth.stored_bytes_high < 0 || RIDGE_IS_BUG_PLANTED("new-mirrors-ignore-quota")) return {};
  return check_inode_growth(transaction, inode, {.stored_bytes = growth.get_saturated_counts().stored_bytes});
}

Status QuotaEnforcer::check_size(Transaction& transaction, const Inode& inode, uint64_t size,
                                 const Inode* source) {
  const FileLayout& layout = inode.contents.layout;
  if (size <= layout.size) return {};
  return check_inode_growth(
      transaction, inode,
      get_content_usage(layout.mirrors, size) - get_content_usage(layout.mirrors, layout.size), source);
}

Status QuotaEnforcer::check_uncharged_bytes(Transaction& transaction, const Inode& inode) {
  const FileLayout& layout = inode.contents.layout;
  const uint64_t byte_count = std::min(layout.size, inode.size_at_unlink);
  if (byte_count == 0) return {};
  return check_inode_growth(transaction, inode,
                            get_content_usage(layout.mirrors, layout.size) -
                                get_content_usage(layout.mirrors, layout.size - byte_count));
}

bool QuotaEnforcer::is_known_to_lack_room(Transaction& transaction, const Inode& inode, uint64_t byte_count) {
  const FileLayout& layout = inode.contents.layout;
  const Usage growth = get_content_usage(layout.mirrors, layout.size + byte_count) -
                       get_content_usage(layout.mirrors, layout.size);
  const auto lacks_room = [&](QuotaKey key) {
    const Usage* limit = tracker_.find_limit(key);
    return limit != nullptr &&
           !is_within_bound(*limit, get_own_usage(transaction, key) + reservations_[key].peer_usage, growth,
                            *limit);
  };
  if (std::ranges::any_of(list_owner_keys(inode), lacks_room)) return true;
  if (tracker_.get_table().quotas.empty() || get_parent_id(inode) == InodeId{}) return false;
  const TreeList* tree_ids = shard_.get_inodes().get_ledger().find_trees(transaction, get_parent_id(inode));
  return tree_ids != nullptr && std::ranges::any_of(TreeList(*tree_ids), lacks_room, make_tree_key);
}

std::optional<uint64_t> QuotaEnforcer::get_reserved_room(Transaction& transaction, const Inode& inode) {
  std::optional<uint64_t> room_bytes;
  const auto apply_quota = [&](QuotaKey key) {
    const Usage* limit = tracker_.find_limit(key);
    if (limit == nullptr) return;
    const Usage usage = get_own_usage(transaction, key).get_saturated_counts();
    const Usage room = get_maximum(get_granted(reservations_[key]), usage) - usage;
    if (limit->byte_count != 0) room_bytes = std::min(room_bytes.value_or(UINT64_MAX), room.byte_count);
    if (limit->stored_bytes == 0) return;
    // It is large, so that neither rounding nor the size of a nosync mirror changes the ratio.
    constexpr uint64_t kSampleBytes = uint64_t{1} << 50;
    const uint64_t stored_bytes = get_content_usage(inode.contents.layout.mirrors, kSampleBytes).stored_bytes;
    const absl::uint128 file_bytes =
        absl::uint128(room.stored_bytes) * kSampleBytes / std::max(stored_bytes, kSampleBytes);
    room_bytes = std::min(room_bytes.value_or(UINT64_MAX), absl::Uint128Low64(file_bytes));
  };
  std::ranges::for_each(list_owner_keys(inode), apply_quota);
  if (tracker_.get_table().quotas.empty() || get_parent_id(inode) == InodeId{}) return room_bytes;
  const TreeList* tree_ids = shard_.get_inodes().get_ledger().find_trees(transaction, get_parent_id(inode));
  if (tree_ids == nullptr) return 0;
  std::ranges::for_each(TreeList(*tree_ids), apply_quota, make_tree_key);
  return room_bytes;
}

Task<Result<GetReservationRequest::Reply>> QuotaEnforcer::get_reservation(const Identity& /*identity*/,
                                                                          GetReservationRequest request) {
  RIDGE_CO_TRY(co_await tracker_.refresh_table(request.table_version));
  UsageLedger& ledger = shard_.get_inodes().get_ledger();
  const bool is_counting =
      ledger.get_header(*BackgroundTransaction(shard_.get_leadership())).counted_end_id != kEndInodeId;
  if (is_counting) RIDGE_CO_TRY(co_await tracker_.wait_until_exact());
  if (request.should_release)
    co_await with_timeout(kMaxPreparedChangeWait, tracker_.wait_for_prepared_changes());
  Transaction& transaction = shard_.get_leadership().begin_transaction();
  // A scan, unlike the cache, makes the reply wait for the commit of the counter.
  const Usage usage =
      ledger.scan_counters(transaction, get_counter_key(request.key), 1)[request.key.id].usage;
  Reservation& reservation = reservations_[request.key];
  if (request.should_release)
    reservation.granted =
        get_time() < reservation.grant_time + kMinReservationTime ? reservation.required : Usage();
  const GetReservationRequest::Reply reply{
      usage, get_maximum(usage, get_maximum(get_granted(reservation), reservation.announced)),
      tracker_.is_usage_exact(transaction)};
  co_await shard_.get_leadership().commit_transaction();
  co_return reply;
}

Task<Result<GetReservationRequest::Reply>> QuotaEnforcer::poll_peers(QuotaKey key, bool should_release) {
  const PollReservationsRequest request{{tracker_.get_table().version, key, should_release}, shard_.get_id()};
  co_return co_await shard_.get_connection().call_shard(get_polling_shard(shard_.get_map(), key), request);
}

// Returns kBusy if the reservations of the other shards leave no room.
Task<Status> QuotaEnforcer::reserve_growth(QuotaKey key, Usage limit, Usage growth, bool should_release) {
  Reservation& reservation = reservations_[key];
  const Usage usage = get_own_usage(*BackgroundTransaction(shard_.get_leadership()), key);
  // A create with contents demands a file and then bytes, and needs both when it is repeated.
  const Usage required =
      get_maximum(usage + growth, get_minimum(reservation.required, get_granted(reservation)));
  // All shards together take at most half of the free space in advance.
  const Usage used = (reservation.peer_usage + required).get_saturated_counts();
  const Usage free_space = get_maximum(limit, used) - used;
  for (const auto member : kMembers)
    reservation.announced.*member =
        required.*member + free_space.*member / 2 / shard_.get_map().get_shard_count();
  const absl::Cleanup end_announcement = [&] { reservation.announced = {}; };
  const uint64_t table_version = tracker_.get_table().version;
  const TimePoint poll_time = get_time();
  RIDGE_CO_ASSIGN(const GetReservationRequest::Reply peers, co_await poll_peers(key, should_release));
  reservation.peer_usage = peers.usage;
  const Usage total = usage + peers.usage;
  if (const std::pair totals(total.orphan_count, get_orphan_bytes(total));
      std::exchange(reservation.orphan_totals, totals) != totals)
    reservation.close_wait_start_time.reset();
  if (should_release) reservation.poll_time = poll_time;
  const Usage available = get_maximum(limit, peers.reservation) - peers.reservation.get_saturated_counts();
  if (!is_within_bound(limit, usage, growth, available))
    co_return make_error(ErrorCode::kBusy, "other shards have reserved the rest of the quota");
  reservation.granted = get_minimum(reservation.announced, available);
  reservation.required = get_minimum(required, available);
  reservation.table_version = table_version;
  reservation.grant_time = get_time();
  reservation.is_usage_exact = peers.is_usage_exact;
  co_return {};
}

Task<Status> QuotaEnforcer::satisfy_demand(const RequestHeader& header, Demand demand) {
  const TimePoint start_time = demands_.add_request(header, TimePoint::max());
  const absl::Cleanup set_end_time = [&] { demands_.add_request(header, get_time() + kMinReservationTime); };
  if (demand.directory_id != InodeId{}) {
    RIDGE_CO_TRY(co_await tracker_.resolve_directories({demand.directory_id}));
    co_return {};
  }
  const Status status = co_await reserve_demand(demand);
  if (!status.has_error_code(ErrorCode::kQuotaExceeded) || !may_gain_room_from_closes(demand))
    co_return status;
  Reservation& reservation = reservations_[demand.key];
  if (!reservation.close_wait_start_time) reservation.close_wait_start_time = get_time();
  if (get_time() < std::min(start_time, *reservation.close_wait_start_time) + kMaxCloseReportWait)
    co_return make_close_wait_error();
  // The next growth polls, so that later files with the same totals are not taken for these.
  reservation.granted = {};
  co_return status;
}

bool QuotaEnforcer::may_gain_room_from_closes(const Demand& demand) {
  const Usage* limit = tracker_.find_limit(demand.key);
  const Usage usage = get_own_usage(*BackgroundTransaction(shard_.get_leadership()), demand.key) +
                      reservations_[demand.key].peer_usage;
  const uint64_t orphan_bytes = get_orphan_bytes(usage);
  if (limit == nullptr || orphan_bytes <= demand.own_orphan_bytes) return false;
  // The stored bytes of those files are not known.
  const Usage remainder{.byte_count = usage.byte_count - (orphan_bytes - demand.own_orphan_bytes),
                        .file_count = usage.file_count};
  return is_within_bound(*limit, remainder, demand.growth, *limit);
}

Task<Status> QuotaEnforcer::reserve_demand(const Demand& demand) {
  const TimePoint start_time = get_time();
  Reservation& reservation = reservations_[demand.key];
  const Semaphore::Permit permit = co_await reservation.mutex.acquire();
  for (int poll_count = 0;; ++poll_count) {
    const Usage* limit = tracker_.find_limit(demand.key);
    const Usage usage = get_own_usage(*BackgroundTransaction(shard_.get_leadership()), demand.key);
    if (limit == nullptr || is_within_bound(*limit, usage, demand.growth, get_granted(reservation)))
      co_return {};
    if (reservation.poll_time >= start_time)
      RIDGE_CO_TRY(check_limit(demand.key, *limit, usage + reservation.peer_usage, demand.growth));
    if (poll_count == 2) {
      // Shards that announce without a pause would refuse each other for ever.
      co_await sleep_for(
          get_random_duration(0s, shard_.get_map().get_shard_count() * (get_time() - reservation.poll_time)));
      co_return {};
    }
    const Status status = co_await reserve_growth(demand.key, *limit, demand.growth, poll_count > 0);
    if (!status.has_error_code(ErrorCode::kBusy)) co_return status;
  }
}

}  // namespace ridge
