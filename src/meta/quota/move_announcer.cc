#include "meta/quota/move_announcer.h"

#include <numeric>

#include "base/simulation_hooks.h"
#include "cluster/all_shards.h"
#include "meta/namespace/entries.h"
#include "meta/quota/quota_enforcer.h"
#include "protocol/partitioning.h"

namespace ridge {
namespace {

constexpr size_t kMaxDirectoryCount = 4096;
constexpr uint64_t kMaxScannedEntryCount = 16384;
constexpr size_t kConcurrentListingCount = 32;
// It is below the timeout of the announcement.
constexpr Duration kMaxDemandWait = 1s;

}  // namespace

void MoveAnnouncer::add_handlers(RpcService& service) {
  service.add_handler(this, &MoveAnnouncer::begin_move);
  service.add_handler(this, &MoveAnnouncer::list_partition);
  service.add_handler(this, &MoveAnnouncer::measure_move);
}

Task<Result<BeginTreeMoveRequest::Reply>> MoveAnnouncer::begin_move(const Identity& /*identity*/,
                                                                    BeginTreeMoveRequest /*request*/) {
  co_await shard_.get_quotas().get_demands().wait_for_requests(get_time() + kMaxDemandWait);
  const uint64_t token = get_runtime().get_random()();
  shard_.get_inodes().get_ledger().get_announced_move() = UsageLedger::AnnouncedMove{token};
  co_return BeginTreeMoveRequest::Reply{token};
}

Task<Result<MoveAnnouncer::Listing>> MoveAnnouncer::list_partition(const Identity& identity,
                                                                   ListSubdirectoriesRequest request) {
  const auto read_listing = [&](RequestContext& context) -> Result<Listing> {
    const Result<Inode*> directory = load_partition(shard_, context.transaction, request.directory_id);
    if (directory.has_error_code(ErrorCode::kNotFound)) return Listing();
    RIDGE_TRY(directory);
    RIDGE_TRY(check_entries_unlocked(shard_, request.directory_id));
    const DirectoryState& state = *(*directory)->directory;
    Listing listing{.partition_count = state.partition_count, .change_time = (*directory)->change_time};
    if (state.subdirectory_count == 0) return listing;
    if (state.entry_count > kMaxScannedEntryCount) {
      return make_error(ErrorCode::kTooLarge, "directory inode {} has {} entries on shard {}",
                        request.directory_id, state.entry_count, shard_.get_id());
    }
    scan_entries(context.transaction, request.directory_id, {},
                 [&](DirectoryCursor, std::string_view, EntryRecord entry) {
                   if (entry.is_directory()) listing.directory_ids.push_back(entry.inode_id);
                   return true;
                 });
    return listing;
  };
  co_return co_await shard_.run_read<Listing>(identity, {}, InodeId{}, read_listing);
}

Task<Result<Usage>> MoveAnnouncer::measure_move(const Identity& /*identity*/,
                                                MeasureTreeMoveRequest request) {
  RIDGE_CO_TRY(co_await tracker_.refresh_table(request.table_version));
  RIDGE_CO_TRY(co_await tracker_.wait_until_exact());
  UsageLedger& ledger = shard_.get_inodes().get_ledger();
  Transaction& transaction = shard_.get_leadership().begin_transaction();
  if (auto& move = ledger.get_announced_move(); move && std::ranges::count(request.tokens, move->token) > 0) {
    move->move_id = request.move_id;
    move->directory_ids.insert(request.directory_ids.begin(), request.directory_ids.end());
  }
  Usage usage;
  for (const InodeId directory_id : request.directory_ids)
    usage += ledger.get_counter(transaction, {CounterKind::kDirectory, to_integer(directory_id)}).usage;
  // The cached counters may include changes that are not committed yet.
  shard_.get_leadership().mark_transaction_as_write();
  co_await shard_.get_leadership().commit_transaction();
  co_return usage;
}

Task<Result<std::vector<MoveAnnouncer::Listing>>> MoveAnnouncer::list_partitions(InodeId directory_id) {
  std::vector<Listing> listings;
  for (uint32_t index = 0; index == 0 || index < listings.front().partition_count; ++index) {
    const ShardId shard_id = get_partition_shard(directory_id, index, shard_.get_map().get_shard_count());
    RIDGE_CO_ASSIGN(Listing listing, co_await shard_.get_connection().call_shard(
                                         shard_id, ListSubdirectoriesRequest{directory_id}));
    listings.push_back(std::move(listing));
  }
  co_return listings;
}

Task<Result<std::vector<InodeId>>> MoveAnnouncer::list_subdirectories(InodeId directory_id) {
  RIDGE_CO_ASSIGN(const std::vector<Listing> listings, co_await list_partitions(directory_id));
  // A rename within the directory needs no lock on moves, and can take an entry to another partition.
  if (listings.size() > 1) {
    RIDGE_CO_ASSIGN(const std::vector<Listing> later_listings, co_await list_partitions(directory_id));
    if (later_listings != listings)
      co_return make_error(ErrorCode::kBusy, "directory inode {} changed during its listing", directory_id);
  }
  std::vector<InodeId> directory_ids;
  for (const Listing& listing : listings)
    std::ranges::copy(listing.directory_ids, std::back_inserter(directory_ids));
  co_return directory_ids;
}

Task<Result<std::vector<InodeId>>> MoveAnnouncer::list_tree(InodeId tree_id) {
  std::vector<InodeId> directory_ids{tree_id};
  for (size_t index = 0; index < directory_ids.size();) {
    std::vector<Task<Result<std::vector<InodeId>>>> listings;
    for (; index < directory_ids.size() && listings.size() < kConcurrentListingCount; ++index) {
      // The counters of the directories that were removed from that tree move too, and no listing has them.
      if (tracker_.find_quota(directory_ids[index]) != nullptr)
        co_return make_error(ErrorCode::kUnsupported, "directory inode {} has a quota", directory_ids[index]);
      listings.push_back(list_subdirectories(directory_ids[index]));
    }
    for (const Result<std::vector<InodeId>>& child_ids : co_await when_all(std::move(listings))) {
      RIDGE_CO_TRY(child_ids);
      if (!RIDGE_IS_BUG_PLANTED("move-omits-subdirectories"))
        std::ranges::copy(*child_ids, std::back_inserter(directory_ids));
    }
    if (directory_ids.size() > kMaxDirectoryCount)
      co_return make_error(ErrorCode::kTooLarge, "tree {} has over {} directories", tree_id,
                           kMaxDirectoryCount);
  }
  co_return directory_ids;
}

Task<Result<Usage>> MoveAnnouncer::announce_move(InodeId directory_id, uint64_t move_id) {
  MeasureTreeMoveRequest request{tracker_.get_table().version, move_id};
  RIDGE_CO_ASSIGN(const auto replies,
                  co_await call_all_shards(shard_.get_connection(), BeginTreeMoveRequest{}));
  std::ranges::transform(replies, std::back_inserter(request.tokens), &BeginTreeMoveRequest::Reply::token);
  RIDGE_CO_ASSIGN(request.directory_ids, co_await list_tree(directory_id));
  RIDGE_CO_ASSIGN(const std::vector<Usage> usages,
                  co_await call_all_shards(shard_.get_connection(), std::move(request)));
  co_return std::reduce(usages.begin(), usages.end());
}

}  // namespace ridge
