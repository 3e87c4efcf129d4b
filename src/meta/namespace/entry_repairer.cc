#include "meta/namespace/entry_repairer.h"

#include <spdlog/spdlog.h>

#include "meta/namespace/entries.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kPageEntryCount = 1024;
// Bounds the delay of a client's request by a shard without a leader.
constexpr Duration kRequestRepairTimeout = 3s;

}  // namespace

EntryRepairer::EntryRepairer(Shard& shard) : shard_(shard) {
  bool is_overridden = false;
  {
    const BackgroundTransaction transaction(shard_.get_leadership());
    is_overridden = transaction->get(make_key(KeyPrefix::kUnannouncedOverride)).has_value();
    is_scan_pending_ = transaction->get(make_key(KeyPrefix::kPendingEntryScan)).has_value();
  }
  if (is_overridden) tasks_.spawn(notify_shards());
  if (is_scan_pending_) tasks_.spawn(run_scans());
}

bool EntryRepairer::is_remote_directory(EntryRecord entry) const {
  return entry.is_directory() && get_shard_id(entry.inode_id) != shard_.get_id();
}

Task<> EntryRepairer::notify_shards() {
  TaskGroup notifications;
  for (uint32_t number = 1; number <= shard_.get_map().get_shard_count(); ++number) {
    if (ShardId{number} != shard_.get_id()) notifications.spawn(notify_shard(ShardId{number}));
  }
  co_await notifications.join();
  BackgroundTransaction(shard_.get_leadership())->erase(make_key(KeyPrefix::kUnannouncedOverride));
}

Task<> EntryRepairer::notify_shard(ShardId shard_id) {
  while (!co_await shard_.get_connection().call_shard(shard_id, StartEntryRepairRequest{}))
    co_await sleep_for(100ms);
}

Task<Result<EmptyReply>> EntryRepairer::handle_start_repair(const Identity& /*identity*/,
                                                            StartEntryRepairRequest /*request*/) {
  ++request_count_;
  if (!std::exchange(is_scan_pending_, true)) tasks_.spawn(run_scans());
  shard_.get_leadership().begin_transaction().put(make_key(KeyPrefix::kPendingEntryScan), {});
  co_await shard_.get_leadership().commit_transaction();
  co_return EmptyReply{};
}

Task<> EntryRepairer::run_scans() {
  // The first delay lets one scan serve the overrides of several shards.
  for (Backoff backoff(2s, 1min);;) {
    co_await backoff.wait();
    const uint64_t request_count = request_count_;
    const bool is_complete = co_await repair_all_entries();
    if (is_complete && request_count == request_count_) break;
  }
  BackgroundTransaction(shard_.get_leadership())->erase(make_key(KeyPrefix::kPendingEntryScan));
  is_scan_pending_ = false;
}

Task<bool> EntryRepairer::repair_all_entries() {
  const std::string prefix = make_key(KeyPrefix::kEntry);
  bool is_complete = true;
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
      if (!is_remote_directory(entry)) return true;
      key.remove_prefix(prefix.size());
      const auto directory_id = take_key_component<InodeId>(key);
      take_key_component<DirectoryCursor>(key);
      repairs.push_back(repair_entry({entry.inode_id, {directory_id, std::string(key)}}));
      return true;
    };
    BackgroundTransaction(shard_.get_leadership())
        ->scan(std::exchange(cursor, {}), get_prefix_end(prefix), visit_entry);
    for (const Status& result : co_await when_all(std::move(repairs))) is_complete &= result.has_value();
  }
  co_return is_complete;
}

Task<Result<bool>> EntryRepairer::is_unrecorded(LostLink entry) {
  const Result<GetLinksReply> inode = co_await shard_.get_connection().call_shard(
      get_shard_id(entry.inode_id), GetLinksRequest{.inode_id = entry.inode_id});
  if (inode.has_error_code(ErrorCode::kStaleHandle)) co_return false;
  RIDGE_CO_TRY(inode);
  co_return inode->links.size() == 1 && inode->links.front() != entry.link;
}

Task<Status> EntryRepairer::request_repair(LostLink entry) {
  ClusterConnection& connection = shard_.get_connection();
  const RequestHeader header{.session_id = SessionId{get_runtime().get_random()() | 1},
                             .sequence = 1,
                             .issue_time_s = connection.get_root_wall_time_s()};
  const Result<EmptyReply> reply =
      co_await connection.call_shard(get_shard_id(entry.inode_id), RelinkInodeRequest{header, entry});
  if (reply) spdlog::warn("directory inode {} has one name again after an override", entry.inode_id);
  // With kNotFound, the entry or the inode has changed meanwhile.
  if (!reply.has_error_code(ErrorCode::kNotFound)) RIDGE_CO_TRY(reply);
  co_return {};
}

Task<Status> EntryRepairer::repair_entry(LostLink entry) {
  RIDGE_CO_ASSIGN(const bool needs_repair, co_await is_unrecorded(entry));
  if (!needs_repair) co_return {};
  co_return co_await request_repair(std::move(entry));
}

Task<Status> EntryRepairer::repair_requested_entry(LostLink entry) {
  const Result<bool> needs_repair =
      (co_await with_timeout(kRequestRepairTimeout, is_unrecorded(entry))).value_or(false);
  if (!needs_repair || !*needs_repair) co_return {};
  const std::optional<Status> status = co_await with_timeout(kRequestRepairTimeout, request_repair(entry));
  // A retry would be refused too, as if no name has a path from the root.
  if (status && !*status) co_return {};
  co_return make_error(ErrorCode::kBusy,
                       "the name {} of directory inode {} is being repaired after an override",
                       quote_name(entry.link.name), entry.inode_id);
}

Task<Status> EntryRepairer::repair_name(Link link) {
  const auto entry =
      load_record<EntryRecord>(*BackgroundTransaction(shard_.get_leadership()), make_entry_key(link));
  if (!entry || !is_remote_directory(*entry)) co_return {};
  co_return co_await repair_requested_entry({entry->inode_id, std::move(link)});
}

Task<Status> EntryRepairer::repair_page(InodeId directory_id, const DirectoryPage& page) {
  std::vector<Task<Status>> repairs;
  for (const DirectoryEntry& entry : page.entries) {
    if (is_remote_directory({entry.inode_id, entry.type}))
      repairs.push_back(repair_requested_entry({entry.inode_id, {directory_id, entry.name}}));
  }
  for (const Status& status : co_await when_all(std::move(repairs))) RIDGE_CO_TRY(status);
  co_return {};
}

}  // namespace ridge
