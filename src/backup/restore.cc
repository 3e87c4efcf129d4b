#include "backup/restore.h"

#include <spdlog/spdlog.h>

#include "backup/verification.h"
#include "meta/files/totals.h"
#include "meta/namespace/inode_allocator.h"
#include "meta/records.h"
#include "protocol/change_log.h"
#include "protocol/session_messages.h"
#include "replica/group_store.h"
#include "replica/write_list.h"
#include "root/records.h"

namespace ridge {
namespace {

// Present in each group from the restore until its first term.
constexpr std::string_view kMarkerKey = "\xffrestore";

struct Marker {
  WallTime backup_time;
  Duration newer_blob_retention{};
};

// The restored log continues far ahead of the backup's, so a disk of the lost cluster counts as an old disk.
constexpr raft::Position kPositionGap{.term = uint64_t{1} << 32, .index = uint64_t{1} << 48};

// Bounds on what one group consumes each second, on average.
constexpr uint64_t kMaxInodesPerSecond = uint64_t{1} << 21;
constexpr uint64_t kMaxGrantsPerSecond = uint64_t{1} << 9;
constexpr uint64_t kMaxChangeBatchesPerSecond = uint64_t{1} << 20;
constexpr uint64_t kMaxEpochsPerSecond = uint64_t{1} << 10;
static_assert(kMaxInodesPerSecond % kInodeRunLength == 0);

// Returns a value that a counter cannot have reached since it held `saved_value`. The margin covers
// wrong clocks, and the replay of the change log raises a shard's counters further if they were higher.
uint64_t skip_used_values(uint64_t saved_value, uint64_t max_rate, const Marker& marker) {
  constexpr Duration kMargin = 30 * 24h;
  constexpr Duration kMaxAge = 10 * 365 * 24h;
  const Duration age = std::clamp(get_runtime().get_wall_time() - marker.backup_time, Duration{}, kMaxAge);
  return saved_value + static_cast<uint64_t>((age + kMargin) / 1s) * max_rate;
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

void complete_root_restore(Transaction& transaction, const ClusterFormat& format, const Marker& marker) {
  RootHeader header = load_record<RootHeader>(transaction, kRootHeaderKey).value();
  // This does not depend on the clock of the host that wrote the backup, which may have been ahead.
  header.epoch += get_wall_time_s() * kMaxEpochsPerSecond;
  header.epoch = skip_used_values(header.epoch, kMaxEpochsPerSecond, marker);
  header.thread_count = format.thread_count;
  header.replica_count = format.replica_count;
  header.is_replica_count_fixed = format.is_replica_count_fixed;
  header.is_restored = true;
  header.replaying_shard_ids.clear();
  for (uint32_t index = 1; index <= format.shard_count; ++index)
    header.replaying_shard_ids.push_back(ShardId{index});
  transaction.put(kRootHeaderKey, encode(header));

  const ClusterMap map = make_initial_map(format, header.cluster_id);
  erase_prefix(transaction, make_key(MetaNodeRecord::kKeyPrefix));
  for (const MetaNodeInfo& node : map.meta_nodes)
    put_root_record(transaction, MetaNodeRecord{node}, header.epoch);
  for (const ShardInfo& shard : map.shards) put_root_record(transaction, ShardRecord{shard}, header.epoch);

  std::vector<TargetRecord> targets;
  scan_prefix(transaction, make_key(TargetRecord::kKeyPrefix), [&](auto /*suffix*/, std::string_view value) {
    targets.push_back(decode_record<TargetRecord>(value));
  });
  for (TargetRecord& target : targets) {
    ++target.info.reconcile_sequence;
    target.info.is_declared_lost = target.is_removed;  // The others may have returned after the backup.
    put_root_record(transaction, std::move(target), header.epoch);
  }
}

void complete_shard_restore(Transaction& transaction, const Marker& marker) {
  const std::string header_key = make_key(KeyPrefix::kShardHeader);
  if (std::optional<ShardHeader> header = load_record<ShardHeader>(transaction, header_key)) {
    header->next_run_sequence = skip_used_values(header->next_run_sequence, kMaxInodesPerSecond, marker);
    transaction.put(header_key, encode(*header));
  }

  const std::string change_log_key = make_key(KeyPrefix::kChangeLogState);
  ChangeLogState log = load_record<ChangeLogState>(transaction, change_log_key).value();
  erase_prefix(transaction, make_key(KeyPrefix::kChangeBatch));
  log.restored_end_sequence = log.end_sequence;
  log.first_sequence = log.end_sequence =
      skip_used_values(log.end_sequence, kMaxChangeBatchesPerSecond, marker);
  log.stored_fragment_count = 0;
  log.follows_restore = log.needs_replay = true;
  log.is_unsealed = false;
  log.newer_blob_retention = marker.newer_blob_retention;
  transaction.put(change_log_key, encode(log));

  erase_prefix(transaction, make_key(FileKey::kOpenGrant));
  FileTotals totals(transaction);
  FileTotals::Record& record = totals.modify();
  record.last_grant_sequence = skip_used_values(record.last_grant_sequence, kMaxGrantsPerSecond, marker);
  totals.flush(transaction);
}

using GroupStores = absl::btree_map<ShardId, std::unique_ptr<GroupStore>>;

Task<> stage_keys(GroupStores& group_stores, ShardId shard_id, Bytes write_list) {
  const auto iterator = group_stores.find(shard_id);
  if (iterator == group_stores.end()) co_return;
  while (!iterator->second->try_stage(write_list)) co_await sleep_for(kStoreRetryInterval);
}

Task<Status> load_groups(RestoreOptions options, std::vector<raft::Position> positions, KeyValueStore& store,
                         std::vector<GroupDefinition> groups) {
  GroupStores group_stores;
  for (const GroupDefinition& group : groups) {
    group_stores[group.shard_id] = std::make_unique<GroupStore>(store, group.shard_id, GroupStore::Record{});
  }
  RIDGE_CO_ASSIGN(
      const BackupSummary summary,
      co_await read_backup(options.backup_path, std::bind_front(stage_keys, std::ref(group_stores))));
  if (summary.header.positions != positions) {
    co_return make_error(ErrorCode::kConflict, "{} was replaced during the restore", options.backup_path);
  }
  std::string marker;
  append_write(marker, kMarkerKey,
               encode(Marker{summary.header.creation_time, options.newer_blob_retention}));
  for (GroupDefinition& group : groups) {
    co_await stage_keys(group_stores, group.shard_id, Bytes::copy_from(marker));
    const raft::Position position = positions.at(to_integer(group.shard_id));
    const raft::SnapshotMetadata snapshot{
        {position.term + kPositionGap.term, position.index + kPositionGap.index},
        {.voters = std::move(group.members)}};
    while (!group_stores[group.shard_id]->try_activate_staging(snapshot))
      co_await sleep_for(kStoreRetryInterval);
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

void complete_restore(Leadership& leadership, const std::optional<ClusterFormat>& format) {
  const BackgroundTransaction transaction(leadership);
  const std::optional<Marker> marker = load_record<Marker>(*transaction, kMarkerKey);
  if (!marker) return;
  spdlog::info("group {} was restored from a backup", leadership.get_shard_id());
  transaction->erase(std::string(kMarkerKey));
  if (leadership.get_shard_id() == kRootShard)
    complete_root_restore(*transaction, format.value(),
                          *marker);  // No node can join before this term commits.
  else
    complete_shard_restore(*transaction, *marker);
}

}  // namespace ridge
