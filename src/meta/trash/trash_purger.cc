#include "meta/trash/trash_purger.h"

#include <absl/container/flat_hash_map.h>

#include "base/simulation_hooks.h"
#include "cluster/trash_space.h"
#include "meta/namespace/operations.h"
#include "meta/prefetching_transaction.h"
#include "meta/records.h"

namespace ridge {
namespace {

constexpr size_t kExpiryBatchSize = 128;
constexpr Duration kCheckInterval = 1s;
// A pool can shrink, so its limit is also checked while the trash does not grow.
constexpr Duration kIdleTrimInterval = 60s;
// For the expiry of directories while a shard does not answer.
constexpr Duration kExpiryRetryInterval = 30s;
// The space of purged entries returns with a compaction. A full disk spares the smaller shares that long.
constexpr Duration kCompactionDelay = 30s;
// Between two batches that are purged before their expiry.
constexpr Duration kEarlyPurgeInterval = 100ms;

}  // namespace

void TrashPurger::add_handlers(RpcService& service) {
  service.add_handler(&trimmer_, &TrashTrimmer::trim_pool);
  service.add_handler(this, &TrashPurger::survey_pool);
  service.add_handler(this, &TrashPurger::find_children);
  service.add_handler(this, &TrashPurger::wait_for_deletions);
}

TrashPurger::TrashPurger(Namespace& services) : services_(services) {
  if (table_.has_entries(*BackgroundTransaction(shard_.get_leadership())))
    tasks_.spawn(purge_expired_entries());
  else
    tasks_.spawn(wait_for_first_entry());
}

Task<> TrashPurger::wait_for_first_entry() {
  co_await table_.get_entry_condition().wait();
  co_await purge_expired_entries();
}

Task<> TrashPurger::purge_expired_entries() {
  tasks_.spawn(request_trims());
  tasks_.spawn(trim_largest_shares());
  // `previous` is the end of a full batch. The next one skips the directories that it had to keep.
  for (std::optional<TrashRecord> previous;;) {
    // Only expired entries are purged without a pause, because a disk's state follows a purge with a delay.
    const bool is_disk_full = !check_metadata_space(shard_);
    co_await sleep_for(!previous ? kCheckInterval : is_disk_full ? kEarlyPurgeInterval : 0ms);
    co_await shard_.wait_for_scan_turn();
    co_await shard_.get_leadership().wait_for_capacity();
    const std::optional<TrashRecord> start = std::exchange(previous, std::nullopt);
    if (services_.lifetime.may_lack_links()) continue;
    std::vector<TrashEntryId> directory_ids;
    {
      const BackgroundTransaction transaction(shard_.get_leadership());
      table_.save_retention_time(*transaction);
      const bool should_keep_unexpired = check_metadata_space(shard_) || is_trim_effective();
      const WallTime now = table_.read_retention_time(*transaction);
      const WallTime end_time = should_keep_unexpired ? now : WallTime::max();
      const std::vector<TrashRecord> records =
          TrashTable::list_expiring_entries(*transaction, end_time, kExpiryBatchSize, start);
      if (records.size() == kExpiryBatchSize) previous = records.back();
      std::vector<InodeId> inode_ids;
      inode_ids.reserve(records.size());
      for (const TrashRecord& record : records) inode_ids.push_back(record.id.inode_id);
      PrefetchingTransaction purge(*transaction, std::move(inode_ids));
      for (const TrashRecord& record : records) {
        // The shares omit the entries from before format version 6.
        if (get_expiry_time(record) >= now && record.metadata_bytes > 0 &&
            table_.get_shares().is_total_protected())
          continue;
        if (record.directory)
          directory_ids.push_back(record.id);
        else
          table_.purge_entry(purge, record);
      }
    }
    if (!directory_ids.empty()) co_await purge_empty_directories(std::move(directory_ids));
  }
}

Task<> TrashPurger::trim_largest_shares() {
  while (true) {
    const std::optional<uint64_t> target_bytes = table_.get_shares().find_trim_target();
    const TimePoint start_time = get_time();
    if (target_bytes) co_await trim_shares(*target_bytes);
    const bool has_purged = last_trim_time_ >= start_time;
    is_trim_stalled_ = target_bytes && !has_purged;
    co_await sleep_for(has_purged ? kEarlyPurgeInterval : kCheckInterval);
  }
}

bool TrashPurger::is_trim_effective() const {
  return get_time() < last_trim_time_ + kCompactionDelay ||
         (!is_trim_stalled_ && table_.get_shares().find_trim_target());
}

Task<> TrashPurger::trim_shares(uint64_t target_bytes) {
  const TrashShares& shares = table_.get_shares();
  for (std::optional<TrashRecord> previous; shares.find_trim_target();) {
    co_await shard_.wait_for_scan_turn();
    co_await shard_.get_leadership().wait_for_capacity();
    if (services_.lifetime.may_lack_links()) co_return;
    std::vector<TrashRecord> records;
    std::vector<TrashEntryId> directory_ids;
    bool has_selected_entry = false;
    const uint64_t removal_count = shares.get_removal_count();
    {
      const BackgroundTransaction transaction(shard_.get_leadership());
      records = TrashTable::list_expiring_entries(*transaction, WallTime::max(), kExpiryBatchSize, previous);
      for (const TrashRecord& record : records) {
        if (record.metadata_bytes == 0 || shares.get_bytes(record.owner_id) <= target_bytes) continue;
        has_selected_entry = true;
        if (record.directory)
          directory_ids.push_back(record.id);
        else
          table_.purge_entry(*transaction, record);
      }
    }
    if (!directory_ids.empty()) co_await purge_empty_directories(std::move(directory_ids));
    if (has_selected_entry && shares.get_removal_count() > removal_count) last_trim_time_ = get_time();
    if (records.size() < kExpiryBatchSize) co_return;
    previous = records.back();
    if (has_selected_entry) co_await sleep_for(kEarlyPurgeInterval);
  }
}

Task<> TrashPurger::purge_empty_directories(std::vector<TrashEntryId> directory_ids) {
  FindTrashChildrenRequest request;
  for (const TrashEntryId& id : directory_ids) request.directory_ids.push_back(id.inode_id);
  std::vector<Task<FindTrashChildrenRequest::Reply>> calls;
  for (uint32_t id = 1; id <= services_.shard_count; ++id)
    calls.push_back(find_shard_children(ShardId{id}, request));
  absl::flat_hash_map<InodeId, WallTime> child_expiry_times;
  for (const auto& reply : co_await when_all(std::move(calls))) {
    for (const auto& [directory_id, expiry_time] : reply.children)
      child_expiry_times[directory_id] = std::max(child_expiry_times[directory_id], expiry_time);
  }
  co_await shard_.get_leadership().wait_for_capacity();
  if (services_.lifetime.may_lack_links()) co_return;
  const BackgroundTransaction transaction(shard_.get_leadership());
  const WallTime now = table_.read_retention_time(*transaction);
  for (const TrashEntryId& id : directory_ids) {
    const std::optional<TrashRecord> directory = TrashTable::find_entry(*transaction, id);
    if (!directory) continue;  // Restored meanwhile.
    const auto child = child_expiry_times.find(id.inode_id);
    if (child == child_expiry_times.end())
      table_.purge_entry(*transaction, *directory);
    else if (get_expiry_time(*directory) <= now)
      table_.postpone_expiry(
          *transaction, *directory,
          now + std::max<Duration>(child->second - get_runtime().get_wall_time(), 0s) + kCheckInterval);
  }
}

Task<FindTrashChildrenRequest::Reply> TrashPurger::find_shard_children(ShardId shard_id,
                                                                       FindTrashChildrenRequest request) {
  auto reply =
      co_await with_timeout(kTrashSurveyTimeout, shard_.get_connection().call_shard(shard_id, request));
  if (reply && *reply) co_return std::move(**reply);
  FindTrashChildrenRequest::Reply assumed_reply;
  for (const InodeId directory_id : request.directory_ids)
    assumed_reply.children.push_back({directory_id, get_runtime().get_wall_time() + kExpiryRetryInterval});
  co_return assumed_reply;
}

Task<Result<FindTrashChildrenRequest::Reply>> TrashPurger::find_children(const Identity& identity,
                                                                         FindTrashChildrenRequest request) {
  using Reply = FindTrashChildrenRequest::Reply;
  // A removal that another shard has committed may still have to add its entry here.
  co_await services_.participant.wait_for_prepared_transactions();
  co_return co_await shard_.run_read<Reply>(
      identity, {}, InodeId{}, [&](RequestContext& context) -> Result<Reply> {
        Reply reply;
        for (const InodeId directory_id : request.directory_ids) {
          for (const TrashRecord& child :
               TrashTable::list_entries(context.transaction, directory_id, {}, {}, 1))
            reply.children.push_back(
                {directory_id,
                 context.now + (get_expiry_time(child) - table_.read_retention_time(context.transaction))});
        }
        return reply;
      });
}

Task<Result<EmptyReply>> TrashPurger::wait_for_deletions(const Identity& /*identity*/,
                                                         WaitForDeletionsRequest /*request*/) {
  co_await with_timeout(WaitForDeletionsRequest::kMaxWait, services_.files.wait_for_deletions());
  co_return EmptyReply();
}

Task<> TrashPurger::request_trims() {
  absl::btree_map<PoolId, uint64_t> reported_bytes;
  for (TimePoint idle_deadline = get_time();;) {
    co_await sleep_for(kCheckInterval);
    if (get_time() >= idle_deadline) {
      reported_bytes.clear();
      idle_deadline = get_time() + kIdleTrimInterval;
    }
    for (const auto stored_bytes = table_.get_stored_bytes();
         const auto& [pool_id, byte_count] : stored_bytes) {
      if (byte_count == reported_bytes[pool_id]) continue;
      if (co_await measure_trash(shard_.get_connection(), pool_id) > 0) reported_bytes[pool_id] = byte_count;
    }
  }
}

Task<Result<SurveyTrashRequest::Reply>> TrashPurger::survey_pool(const Identity& identity,
                                                                 SurveyTrashRequest request) {
  using Survey = SurveyTrashRequest::Reply;
  const auto survey = [&](RequestContext& context) -> Result<Survey> {
    if (services_.lifetime.may_lack_links()) return Survey();
    if (!request.purged_files.empty() && request.target_ids.empty())
      RIDGE_RECORD_BRANCH("trash over its limit");
    for (const TrashedFile& file : request.purged_files)
      table_.purge_file(context.transaction, request.pool_id, file);
    return table_.survey_files(context.transaction, request);
  };
  if (request.first_file.inode_id != InodeId{}) co_await shard_.wait_for_scan_turn();
  if (!request.purged_files.empty()) co_await shard_.get_leadership().wait_for_capacity();
  co_return co_await shard_.run_read<Survey>(identity, {}, InodeId{}, survey);
}

}  // namespace ridge
