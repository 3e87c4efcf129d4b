#include "backup/restore.h"

#include <spdlog/spdlog.h>

#include "backup/verification.h"
#include "meta/files/repair/map_tracker.h"
#include "meta/files/totals.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "meta/namespace/inode_allocator.h"
#include "meta/records.h"
#include "meta/session_table.h"
#include "protocol/change_log.h"
#include "protocol/quota_messages.h"
#include "protocol/session_messages.h"
#include "raft/incarnation.h"
#include "replica/group_store.h"
#include "replica/write_list.h"
#include "root/records.h"

namespace ridge {
namespace {

// Present in each group from the restore until its first term.
constexpr std::string_view kMarkerKey = "\xffrestore";

// The incarnation for which a leader has last adapted the group's keys.
constexpr std::string_view kIncarnationKey = "\xffincarnation";

struct Marker {
  WallTime backup_time;
  Duration newer_blob_retention{};
};

// Bounds on what one group consumes each second, on average.
constexpr uint64_t kMaxVersionsPerSecond = uint64_t{1} << 19;  // Of one file.
constexpr uint64_t kMaxGrantsPerSecond = uint64_t{1} << 9;
constexpr uint64_t kMaxChangeBatchesPerSecond = uint64_t{1} << 20;
constexpr uint64_t kMaxEpochsPerSecond = uint64_t{1} << 10;
constexpr uint64_t kMaxQuotaChangesPerSecond = uint64_t{1} << 20;

struct Incarnation {
  uint64_t number = 0;
  std::optional<Marker> marker;  // Absent after an override.
};

// Returns a value that a counter cannot have reached since it held `saved_value`, in any earlier incarnation.
// The margin covers wrong clocks, and the replay of the change log raises a shard's counters further if they
// were higher.
uint64_t skip_used_values(uint64_t saved_value, uint64_t max_rate, const Incarnation& incarnation) {
  constexpr Duration kRestoreMargin = 30 * 24h;
  constexpr Duration kMaxAge = 10 * 365 * 24h;
  const Duration skipped_time =
      incarnation.marker
          ? kRestoreMargin + std::clamp(get_runtime().get_wall_time() - incarnation.marker->backup_time,
                                        Duration{}, kMaxAge)
          : get_random_duration(24h, 48h);
  return std::max(saved_value + static_cast<uint64_t>(skipped_time / 1s) * max_rate,
                  incarnation.number * max_rate);
}

void erase_prefix(Transaction& transaction, const std::string& prefix) {
  std::vector<std::string> keys;
  scan_prefix(transaction, prefix,
              [&](std::string_view suffix, auto /*value*/) { keys.push_back(make_key(prefix, suffix)); });
  for (std::string& key : keys) transaction.erase(std::move(key));
}

template <typename Record>
void put_root_record(Transaction& transaction, Record record, uint64_t epoch) {
  record.info.epoch = epoch;
  transaction.put(make_key(Record::kKeyPrefix, record.info.id), encode(record));
}

// Changes each record of a table, and gives it `epoch`, so that it replaces the entry in every copy of the
// map.
template <typename Record, typename Change>
void update_root_records(Transaction& transaction, uint64_t epoch, Change change) {
  std::vector<Record> records;
  scan_prefix(transaction, make_key(Record::kKeyPrefix), [&](auto /*suffix*/, std::string_view value) {
    records.push_back(decode_record<Record>(value));
  });
  for (Record& record : records) {
    change(record);
    put_root_record(transaction, std::move(record), epoch);
  }
}

void apply_format(Transaction& transaction, const ClusterFormat& format, RootHeader& header) {
  header.thread_count = format.thread_count;
  header.replica_count = format.replica_count;
  header.is_replica_count_fixed = format.is_replica_count_fixed;
  const ClusterMap map = make_initial_map(format, header.cluster_id);
  erase_prefix(transaction, make_key(MetaNodeRecord::kKeyPrefix));
  for (const MetaNodeInfo& node : map.meta_nodes)
    put_root_record(transaction, MetaNodeRecord{node}, header.epoch);
  for (const ShardInfo& shard : map.shards) put_root_record(transaction, ShardRecord{shard}, header.epoch);
}

void adapt_root_keys(Transaction& transaction, const std::optional<ClusterFormat>& format,
                     const Incarnation& incarnation) {
  std::optional<RootHeader> header = load_record<RootHeader>(transaction, kRootHeaderKey);
  if (!header) return;
  // This does not depend on the clock of the host that wrote the backup, which may have been ahead.
  header->epoch += get_wall_time_s() * kMaxEpochsPerSecond;
  header->epoch = skip_used_values(header->epoch, kMaxEpochsPerSecond, incarnation);
  header->is_restored = true;
  // The pause may have ended after the backup.
  if (incarnation.marker) header->settings.is_resync_paused = false;
  header->is_overridden = !incarnation.marker;
  // After a restore, no node can join before this term commits, so this node has the format.
  if (incarnation.marker) apply_format(transaction, format.value(), *header);

  const auto keep_record = [](const auto& /*record*/) {};
  update_root_records<MetaNodeRecord>(transaction, header->epoch, keep_record);
  // Any shard may reference target ids that this map lacks.
  header->replaying_shard_ids.clear();
  update_root_records<ShardRecord>(transaction, header->epoch, [&](const ShardRecord& shard) {
    if (shard.info.id != kRootShard) header->replaying_shard_ids.push_back(shard.info.id);
  });
  transaction.put(kRootHeaderKey, encode(*header));
  update_root_records<ServerRecord>(transaction, header->epoch, [&](ServerRecord& server) {
    // The maintenance may have ended after the backup.
    if (incarnation.marker) server.maintenance_time_left = {};
    // The server may have gone back to an older program. A newer one registers again.
    server.info.max_format_version = std::min(server.info.max_format_version, header->format_version);
  });
  update_root_records<TargetRecord>(transaction, header->epoch, [&](TargetRecord& target) {
    // It rises at most once in each epoch, so no earlier incarnation has had this value.
    target.info.reconcile_sequence = header->epoch;
    if (!incarnation.marker) return;
    // A failed, removed or draining target may have returned or been enabled after the backup.
    target.info.is_declared_lost = target.is_held_failed = false;
    if (target.is_removed) return;
    target.is_drained_by_operator = false;
    target.info.is_draining = target.has_write_failure;
  });
}

void adapt_shard_keys(Transaction& transaction, const Incarnation& incarnation) {
  FileTotals totals(transaction);
  FileTotals::Record& record = totals.modify();
  const std::string header_key = make_key(KeyPrefix::kShardHeader);
  std::optional<ShardHeader> header = load_record<ShardHeader>(transaction, header_key);
  // InodeAllocator formats a shard without a header.
  if (header) {
    header->next_run_sequence = skip_used_values(header->next_run_sequence, kMaxInodesPerSecond, incarnation);
    transaction.put(header_key, encode(*header));
    record.first_new_inode_sequence = header->next_run_sequence;
  }
  record.minimum_version = skip_used_values(record.minimum_version, kMaxVersionsPerSecond, incarnation);
  record.last_grant_sequence = skip_used_values(record.last_grant_sequence, kMaxGrantsPerSecond, incarnation);
  erase_prefix(transaction, make_key(FileKey::kOpenGrant));
  erase_prefix(transaction, make_key(KeyPrefix::kFileLock));
  erase_prefix(transaction, make_key(KeyPrefix::kExtended, ExtendedKey::kLockHolder));
  erase_prefix(transaction, make_key(KeyPrefix::kExtended, ExtendedKey::kTreeJob));
  LifecycleIndex::record_restore(transaction);
  SessionTable::fence_lock_holders(transaction);
  MapTracker::schedule_full_verification(transaction);
  if (!incarnation.marker) {
    transaction.put(make_key(KeyPrefix::kUnresolvedOverride), {});
    transaction.put(make_key(KeyPrefix::kPendingEntryScan), {});
  }

  const std::string change_log_key = make_key(KeyPrefix::kChangeLogState);
  std::optional<ChangeLogState> log = load_record<ChangeLogState>(transaction, change_log_key);
  if (!log || log->is_disabled) {
    // The discarded history may have had the first backup, which needs its blobs.
    log = ChangeLogState{.is_disabled = true};
    record.restored_grant_sequence = record.last_grant_sequence;
  }
  // After an override, the replay enables a disabled log if the discarded history may have started it.
  if (!log->is_disabled || !incarnation.marker) {
    // An override may interrupt the replay of an earlier incarnation.
    if (!log->needs_replay) log->restored_end_sequence = log->end_sequence;
    if (!log->follows_restore) log->restored_content_sequence = log->is_disabled ? 0 : log->end_sequence + 1;
    log->first_sequence = log->end_sequence =
        skip_used_values(log->end_sequence, kMaxChangeBatchesPerSecond, incarnation);
    log->stored_fragment_count = 0;
    log->follows_restore = log->needs_replay = true;
    log->is_unsealed = false;
  }
  totals.flush(transaction);
  log->newer_blob_retention =
      incarnation.marker ? incarnation.marker->newer_blob_retention : RestoreOptions().newer_blob_retention;
  transaction.put(change_log_key, encode(*log));
}

// The other shards adopt only a table that is newer than their copy, which may be of the discarded history.
void skip_quota_versions(Transaction& transaction, const Incarnation& incarnation) {
  const std::string key = make_key(KeyPrefix::kQuotaTable);
  QuotaTable table = load_record<QuotaTable>(transaction, key).value_or(QuotaTable());
  table.tree_version = table.version =
      skip_used_values(table.version, kMaxQuotaChangesPerSecond, incarnation);
  transaction.put(key, encode(table));
}

using GroupStores = absl::btree_map<ShardId, std::unique_ptr<GroupStore>>;

// After a failure of `store` it drops the keys. The caller checks for that.
Task<> stage_keys(const KeyValueStore& store, GroupStores& group_stores, ShardId shard_id, Bytes write_list) {
  const auto iterator = group_stores.find(shard_id);
  if (iterator == group_stores.end()) co_return;
  while (store.get_background_status() && !iterator->second->try_stage(write_list))
    co_await sleep_for(kStoreRetryInterval);
}

Task<Status> load_groups(RestoreOptions options, std::vector<raft::Position> positions, KeyValueStore& store,
                         std::vector<GroupDefinition> groups) {
  GroupStores group_stores;
  for (const GroupDefinition& group : groups) {
    group_stores[group.shard_id] = std::make_unique<GroupStore>(store, group.shard_id, GroupStore::Record{});
  }
  RIDGE_CO_ASSIGN(const BackupSummary summary,
                  co_await read_backup(options.backup_path, std::bind_front(stage_keys, std::cref(store),
                                                                            std::ref(group_stores))));
  if (summary.header.positions != positions) {
    co_return make_error(ErrorCode::kConflict, "{} was replaced during the restore", options.backup_path);
  }
  std::string marker;
  append_write(marker, kMarkerKey,
               encode(Marker{summary.header.creation_time, options.newer_blob_retention}));
  const auto backup_id = static_cast<uint64_t>(summary.header.creation_time.time_since_epoch().count());
  for (GroupDefinition& group : groups) {
    co_await stage_keys(store, group_stores, group.shard_id, Bytes::copy_from(marker));
    const raft::Position position = positions.at(to_integer(group.shard_id));
    const raft::SnapshotMetadata snapshot{raft::get_restored_position(position, backup_id),
                                          {.voters = std::move(group.members)}};
    while (store.get_background_status() && !group_stores[group.shard_id]->try_activate_staging(snapshot))
      co_await sleep_for(kStoreRetryInterval);
    RIDGE_CO_TRY(store.get_background_status());
  }
  co_return co_await store.flush();
}

}  // namespace

Task<Result<RestorePlan>> plan_restore(RestoreOptions options, ClusterFormat format, uint64_t cluster_id) {
  RIDGE_CO_ASSIGN(const BackupSummary summary, co_await verify_backup(options.backup_path));
  const BackupHeader& header = summary.header;
  if (header.cluster_id != cluster_id) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} is a backup of cluster {:016x}, but the secret is that of cluster {:016x}",
                         options.backup_path, header.cluster_id, cluster_id);
  }
  format.shard_count = static_cast<uint32_t>(header.positions.size() - 1);
  co_return RestorePlan{summary, std::move(format),
                        std::bind_front(load_groups, std::move(options), header.positions)};
}

bool complete_restore(Leadership& leadership, const std::optional<ClusterFormat>& format) {
  const BackgroundTransaction transaction(leadership);
  const Incarnation incarnation{raft::get_incarnation(leadership.get_term()),
                                load_record<Marker>(*transaction, kMarkerKey)};
  const std::string value = make_key(incarnation.number);
  if (!incarnation.marker && (incarnation.number == 0 || transaction->get(kIncarnationKey) == value))
    return false;
  spdlog::info("group {} {}, and starts incarnation {}", leadership.get_shard_id(),
               incarnation.marker ? "was restored from a backup" : "may have lost committed entries",
               incarnation.number);
  transaction->erase(std::string(kMarkerKey));
  transaction->put(std::string(kIncarnationKey), value);
  if (leadership.get_shard_id() == kRootShard)
    adapt_root_keys(*transaction, format, incarnation);
  else
    adapt_shard_keys(*transaction, incarnation);
  if (leadership.get_shard_id() == kQuotaShard && !incarnation.marker)
    skip_quota_versions(*transaction, incarnation);
  return true;
}

}  // namespace ridge
