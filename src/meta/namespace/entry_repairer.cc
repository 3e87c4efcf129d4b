#include "meta/namespace/entry_repairer.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "meta/intent_locks.h"
#include "meta/namespace/changes.h"
#include "meta/namespace/entries.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kPageEntryCount = 1024;
// Bounds the delay of a client's request by a shard without a leader.
constexpr Duration kRequestRepairTimeout = 3s;

}  // namespace

EntryRepairer::EntryRepairer(Shard& shard, Coordinator& coordinator, Partitioner& partitioner,
                             Participant& participant, InodeLifetime& lifetime,
                             AncestorCopies& ancestor_copies)
    : shard_(shard),
      coordinator_(coordinator),
      partitioner_(partitioner),
      participant_(participant),
      lifetime_(lifetime),
      ancestor_copies_(ancestor_copies) {
  bool is_overridden = false;
  {
    const BackgroundTransaction transaction(shard_.get_leadership());
    is_overridden = transaction->get(make_key(KeyPrefix::kUnresolvedOverride)).has_value();
    is_scan_pending_ = transaction->get(make_key(KeyPrefix::kPendingEntryScan)).has_value();
  }
  if (is_overridden) tasks_.spawn(resolve_override());
  if (is_scan_pending_) tasks_.spawn(run_scans());
}

bool EntryRepairer::is_remote(EntryRecord entry) const {
  return get_shard_id(entry.inode_id) != shard_.get_id();
}

EntryRecord EntryRepairer::load_entry(const Link& link) {
  return load_record<EntryRecord>(*BackgroundTransaction(shard_.get_leadership()), make_entry_key(link))
      .value_or(EntryRecord{});
}

void EntryRepairer::refuse_requests() {
  if (unnotified_shard_ids_.empty()) return;
  shard_.set_admission_status(
      make_error(ErrorCode::kBusy,
                 "metadata shard {} was overridden and waits for shard {}; start or override its replicas",
                 shard_.get_id(), *unnotified_shard_ids_.begin()));
}

Task<> EntryRepairer::resolve_override() {
  std::vector<ShardId> shard_ids;
  for (uint32_t number = 1; number <= shard_.get_map().get_shard_count(); ++number) {
    if (ShardId{number} != shard_.get_id()) shard_ids.push_back(ShardId{number});
  }
  // Until a coordinator is notified, it can commit with a preparation that the override has discarded, and so
  // add an entry to a shard whose scan has passed. The second round starts the scans again.
  co_await start_remote_scans(shard_ids);
  co_await start_remote_scans(shard_ids);
  shard_.set_admission_status({});
  for (const ShardId shard_id : shard_ids) co_await wait_for_remote_scan(shard_id);
  BackgroundTransaction(shard_.get_leadership())->erase(make_key(KeyPrefix::kUnresolvedOverride));
  lifetime_.confirm_links();
}

Task<> EntryRepairer::start_remote_scans(std::vector<ShardId> shard_ids) {
  unnotified_shard_ids_.insert(shard_ids.begin(), shard_ids.end());
  refuse_requests();
  TaskGroup notifications;
  for (const ShardId shard_id : shard_ids) notifications.spawn(start_remote_scan(shard_id));
  co_await notifications.join();
}

Task<> EntryRepairer::start_remote_scan(ShardId shard_id) {
  while (!co_await shard_.get_connection().call_shard(shard_id, StartEntryRepairRequest{}))
    co_await sleep_for(100ms);
  unnotified_shard_ids_.erase(shard_id);
  refuse_requests();
}

Task<> EntryRepairer::wait_for_remote_scan(ShardId shard_id) {
  for (;; co_await sleep_for(1s)) {
    const Result<GetEntryRepairStateReply> state =
        co_await shard_.get_connection().call_shard(shard_id, GetEntryRepairStateRequest{});
    if (state && !state->is_scan_pending) co_return;
  }
}

Task<Result<GetEntryRepairStateReply>> EntryRepairer::handle_get_state(
    const Identity& identity, GetEntryRepairStateRequest /*request*/) {
  // run_read() confirms the leadership. A deposed leader would not know of the scan.
  co_return co_await shard_.run_read<GetEntryRepairStateReply>(
      identity, {}, InodeId{}, [&](RequestContext&) { return GetEntryRepairStateReply{is_scan_pending_}; });
}

Task<Result<EmptyReply>> EntryRepairer::handle_start_repair(const Identity& /*identity*/,
                                                            StartEntryRepairRequest /*request*/) {
  ++request_count_;
  coordinator_.abort_undecided_attempts();
  // The overridden shard may have lost its watchers.
  ancestor_copies_.drop_all_copies();
  if (!std::exchange(is_scan_pending_, true)) tasks_.spawn(run_scans());
  shard_.get_leadership().begin_transaction().put(make_key(KeyPrefix::kPendingEntryScan), {});
  // A lookup that a lease answers would skip repair_name().
  shard_.get_leases().recall_all_present_names();
  co_await shard_.get_leadership().commit_transaction();
  co_await shard_.get_leases().wait_for_recalls();
  co_return EmptyReply{};
}

Task<> EntryRepairer::run_scans() {
  // The first delay lets one scan serve the overrides of several shards.
  for (Backoff backoff(2s, 1min);;) {
    co_await backoff.wait();
    const uint64_t request_count = request_count_;
    const Status partition_status = co_await repair_all_partitions();
    // They can add unrecorded entries, as the repair of a partition does.
    co_await participant_.wait_for_prepared_transactions();
    Status status = co_await repair_entries(make_key(KeyPrefix::kEntry));
    if (status) status = partition_status;
    if (status && request_count == request_count_) break;
    if (!status) {
      spdlog::warn("shard {} repeats its entry scan, and overridden shards keep their unlinked files: {}",
                   shard_.get_id(), status.error().message);
    }
  }
  BackgroundTransaction(shard_.get_leadership())->erase(make_key(KeyPrefix::kPendingEntryScan));
  is_scan_pending_ = false;
}

Task<Status> EntryRepairer::repair_all_partitions() {
  constexpr InodeId kEndId{UINT64_MAX};
  Status status;
  for (InodeId first_id{}; first_id != kEndId;) {
    co_await shard_.get_leadership().yield_to_requests();
    const InodeTable::Page page = shard_.get_inodes().scan(*BackgroundTransaction(shard_.get_leadership()),
                                                           first_id, kEndId, kPageEntryCount);
    first_id = page.end_id;
    for (const Inode& inode : page.inodes) {
      if (!inode.directory || inode.directory->partition_count == 0) continue;
      if (const Status result = co_await repair_partition(inode.id); !result) status = result;
    }
  }
  co_return status;
}

Task<Status> EntryRepairer::repair_partition(InodeId directory_id) {
  const ShardId owner_id = get_shard_id(directory_id);
  // The directory is partitioned already, so no entry moves.
  if (owner_id == shard_.get_id())
    co_return co_await partitioner_.create_partitions(directory_id, /*are_entries_repaired=*/true);
  ClusterConnection& connection = shard_.get_connection();
  const Result<InodeReply> directory =
      co_await connection.call_shard(owner_id, GetInodeRequest{.inode_id = directory_id});
  if (directory.has_error_code(ErrorCode::kStaleHandle)) co_return erase_partition(directory_id);
  RIDGE_CO_TRY(directory);
  if (directory->attributes.partition_count == 0)
    RIDGE_CO_TRY(co_await connection.call_shard(owner_id, RepairPartitionsRequest{directory_id}));
  co_return {};
}

Status EntryRepairer::erase_partition(InodeId directory_id) {
  const BackgroundTransaction transaction(shard_.get_leadership());
  Status status = shard_.get_intent_locks().check_inode(directory_id);
  if (status) status = check_entries_unlocked(shard_, directory_id);
  if (!status) return refuse_to_wait(shard_, status.error());
  std::vector<std::string> keys;
  scan_entries(*transaction, directory_id, {},
               [&](DirectoryCursor position, std::string_view name, EntryRecord) {
                 keys.push_back(make_entry_key(directory_id, position, name));
                 return true;
               });
  for (std::string& key : keys) transaction->erase(std::move(key));
  shard_.get_inodes().erase(*transaction, directory_id);
  return {};
}

Task<Result<EmptyReply>> EntryRepairer::handle_repair_partitions(const Identity& /*identity*/,
                                                                 RepairPartitionsRequest request) {
  if (get_shard_id(request.directory_id) != shard_.get_id())
    co_return make_error(ErrorCode::kInvalidArgument, "directory_id {} is not on shard {}",
                         request.directory_id, shard_.get_id());
  RIDGE_CO_ASSIGN(const Inode* directory,
                  shard_.get_inodes().load_directory(*BackgroundTransaction(shard_.get_leadership()),
                                                     request.directory_id));
  if (directory->directory->partition_count > 0) co_return EmptyReply{};
  const Status status = co_await repair_entries(make_key(KeyPrefix::kEntry, request.directory_id));
  // A refusal can last until the partitions are repaired. The shards that have them then scan the entries.
  if (!status.has_error_code(ErrorCode::kRefused)) RIDGE_CO_TRY(status);
  RIDGE_CO_TRY(co_await partitioner_.create_partitions(request.directory_id, /*are_entries_repaired=*/true));
  co_return EmptyReply{};
}

Task<Status> EntryRepairer::repair_entries(std::string prefix) {
  Status status;
  for (std::string cursor = prefix; !cursor.empty();) {
    co_await shard_.get_leadership().yield_to_requests();
    std::vector<Task<Status>> repairs;
    size_t entry_count = 0;
    const auto visit_entry = [&](std::string_view key, std::string_view value) {
      if (++entry_count > kPageEntryCount) {
        cursor = key;
        return false;
      }
      const auto entry = decode_record<EntryRecord>(value);
      key.remove_prefix(sizeof(KeyPrefix));
      const auto directory_id = take_key_component<InodeId>(key);
      // Only the entries of a partition can have come from another shard than their inodes.
      if (!is_remote(entry) && get_shard_id(directory_id) == shard_.get_id()) return true;
      take_key_component<DirectoryCursor>(key);
      repairs.push_back(repair_entry({entry.inode_id, {directory_id, std::string(key)}}));
      return true;
    };
    BackgroundTransaction(shard_.get_leadership())
        ->scan(std::exchange(cursor, {}), get_prefix_end(prefix), visit_entry);
    for (const Status& result : co_await when_all(std::move(repairs))) {
      if (!result && (status || status.has_error_code(ErrorCode::kRefused))) status = result;
    }
  }
  co_return status;
}

Task<Result<bool>> EntryRepairer::is_unrecorded(LostLink entry) {
  const Result<GetLinksReply> inode = co_await shard_.get_connection().call_shard(
      get_shard_id(entry.inode_id), GetLinksRequest{.inode_id = entry.inode_id});
  if (inode.has_error_code(ErrorCode::kStaleHandle)) co_return false;
  RIDGE_CO_TRY(inode);
  if (inode->links.empty() && RIDGE_IS_BUG_PLANTED("entry-scan-skips-orphans")) co_return false;
  co_return std::ranges::count(inode->links, entry.link) == 0;
}

Task<Status> EntryRepairer::request_repair(LostLink entry) {
  ClusterConnection& connection = shard_.get_connection();
  const RequestHeader header{.session_id = SessionId{get_runtime().get_random()() | 1},
                             .sequence = 1,
                             .issue_time_s = connection.get_root_wall_time_s()};
  const Result<EmptyReply> reply =
      co_await connection.call_shard(get_shard_id(entry.inode_id), RelinkInodeRequest{header, entry});
  if (reply) spdlog::warn("the names of inode {} were repaired after an override", entry.inode_id);
  RIDGE_CO_TRY(reply);
  co_return {};
}

Task<Status> EntryRepairer::repair_entry(LostLink entry) {
  RIDGE_CO_ASSIGN(const bool needs_repair, co_await is_unrecorded(entry));
  if (!needs_repair) co_return {};
  const Status status = co_await request_repair(entry);
  if (!status.has_error_code(ErrorCode::kNotFound)) co_return status;
  // The entry or the inode has changed meanwhile, or the inode's shard has asked another partition.
  RIDGE_CO_ASSIGN(const bool is_still_unrecorded, co_await is_unrecorded(entry));
  if (!is_still_unrecorded || load_entry(entry.link).inode_id != entry.inode_id) co_return {};
  co_return Error{ErrorCode::kRefused, status.error().message};
}

Task<Status> EntryRepairer::repair_requested_entry(LostLink entry) {
  const std::optional<Result<bool>> needs_repair =
      co_await with_timeout(kRequestRepairTimeout, is_unrecorded(entry));
  if (!needs_repair || !*needs_repair) {
    co_return make_error(ErrorCode::kBusy,
                         "metadata shard {} has not confirmed the name {} of inode {} after an override",
                         get_shard_id(entry.inode_id), quote_name(entry.link.name), entry.inode_id);
  }
  if (!**needs_repair) co_return {};
  const std::optional<Status> status = co_await with_timeout(kRequestRepairTimeout, request_repair(entry));
  // No name of the directory has a path from the root, so a retry would be refused too.
  if (status && status->has_error_code(ErrorCode::kRefused)) co_return {};
  co_return make_error(ErrorCode::kBusy, "the name {} of inode {} is being repaired after an override",
                       quote_name(entry.link.name), entry.inode_id);
}

Task<Status> EntryRepairer::repair_name(Link link) {
  const EntryRecord entry = load_entry(link);
  if (!entry.exists() || !is_remote(entry)) co_return {};
  co_return co_await repair_requested_entry({entry.inode_id, std::move(link)});
}

Task<Status> EntryRepairer::repair_page(InodeId directory_id, const DirectoryPage& page) {
  std::vector<Task<Status>> repairs;
  for (const DirectoryEntry& entry : page.entries) {
    if (is_remote({entry.inode_id, entry.type}))
      repairs.push_back(repair_requested_entry({entry.inode_id, {directory_id, entry.name}}));
  }
  for (const Status& status : co_await when_all(std::move(repairs))) RIDGE_CO_TRY(status);
  co_return {};
}

}  // namespace ridge
