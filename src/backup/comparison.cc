#include "backup/comparison.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "backup/change_log_reader.h"
#include "backup/temporary_table.h"
#include "meta/change_log/change_queue.h"
#include "meta/inode.h"
#include "meta/namespace/coordinator.h"
#include "meta/namespace/participant.h"
#include "meta/records.h"
#include "replica/write_list.h"

namespace ridge {
namespace {

struct InodeSummary {
  Link link;
  uint64_t other_links_checksum = 0;
  uint64_t data_generation = 0;
  uint64_t content_sequence = 0;  // It differs if a restore let the file reach one generation twice.
  Permissions permissions;
  uint64_t link_sequence = 0;  // The batch of the change log that `link` is from.
};

// The last ones that the change log has between two restores.
struct LoggedPermissions {
  uint64_t sequence = 0;
  Permissions permissions;
};

// Whether the inode has a name after the last change between two restores.
struct LoggedDeletion {
  uint64_t sequence = 0;
  bool is_deleted = false;
};

// What is known of one inode. An inode without a name has no summary.
struct InodeRecord {
  std::optional<InodeSummary> older;
  std::optional<InodeSummary> newer;
  // The remaining fields are from the change log.
  // For an inode that the backup lacks, the changes that are still in effect take precedence.
  std::optional<InodeSummary> present;
  std::vector<LoggedDeletion> deletions_by_restore_count;
  std::vector<LoggedDeletion> undone_deletions_by_restore_count;  // Of an inode that the backup lacks.
  bool is_unreadable = false;
  bool has_unknown_permissions = false;
  std::vector<LoggedPermissions> permissions_by_restore_count;
  // The state that each next incarnation has inherited. The sequence is zero if it has inherited no change.
  std::vector<LoggedDeletion> inherited_deletions_by_restore_count;
};

// Selects the older or the newer summary.
using SummaryField = std::optional<InodeSummary> InodeRecord::*;

class InodeRecords {
 public:
  InodeRecord load_record(InodeId inode_id) {
    const std::optional<std::string> value = table_.find_value(make_key(inode_id));
    return value ? decode_record<InodeRecord>(*value) : InodeRecord();
  }
  void store_record(InodeId inode_id, const InodeRecord& record) {
    table_.put_value(make_key(inode_id), encode(record));
  }
  Status visit_records(absl::FunctionRef<void(InodeId, const InodeRecord&)> visitor) {
    table_.visit_entries([&](std::string_view key, std::string_view value) {
      visitor(take_key_component<InodeId>(key), decode_record<InodeRecord>(value));
    });
    return table_.get_status();
  }
  const Status& get_status() const { return table_.get_status(); }

 private:
  TemporaryTable table_;
};

// Reads the inodes of a backup, as a restore leaves them.
class BackupLoader {
 public:
  BackupLoader(InodeRecords& records, SummaryField field) : records_(records), field_(field) {}

  Task<Result<BackupHeader>> load_backup(std::string path) {
    // The first pass finds the transactions, which can follow their inodes.
    for (const auto add_key : {&BackupLoader::add_state_key, &BackupLoader::add_inode_key}) {
      RIDGE_CO_ASSIGN(summary_,
                      co_await read_backup(path, std::bind_front(&BackupLoader::add_keys, this, add_key)));
      RIDGE_CO_TRY(status_);
      apply_committed_transactions();
    }
    co_return summary_.header;
  }

  const absl::btree_map<ShardId, ChangeLogState>& get_change_logs() const { return change_logs_; }

 private:
  using KeyHandler = Status (BackupLoader::*)(ShardId shard_id, std::string_view key, std::string_view value);

  Task<> add_keys(KeyHandler add_key, ShardId shard_id, Bytes write_list) {
    if (shard_id == kRootShard) co_return;
    const Status status =
        visit_writes(write_list.view(), [&](std::string_view key, std::optional<std::string_view> value) {
          if (value && status_) status_ = (this->*add_key)(shard_id, key, *value);
        });
    if (!status) status_ = status;
  }

  Status add_state_key(ShardId shard_id, std::string_view key, std::string_view value) {
    if (key == make_key(KeyPrefix::kChangeLogState)) {
      RIDGE_ASSIGN(change_logs_[shard_id], decode<ChangeLogState>(value));
    } else if (key.starts_with(make_key(KeyPrefix::kPreparedTransaction))) {
      RIDGE_ASSIGN(auto record, decode<Participant::PreparedRecord>(value));
      prepared_records_.emplace_back(shard_id, std::move(record));
    } else if (key.starts_with(make_key(KeyPrefix::kCommitDecision))) {
      RIDGE_ASSIGN(const auto decision, decode<Coordinator::Attempt>(value));
      for (const auto& participant : decision.participants)
        committed_tokens_.emplace(decision.id, participant.token);
    }
    return {};
  }

  Status add_inode_key(ShardId shard_id, std::string_view key, std::string_view value) {
    if (!key.starts_with(make_key(KeyPrefix::kInode))) return {};
    RIDGE_ASSIGN(auto inode, decode<Inode>(value));
    add_inode(shard_id, std::move(inode));
    return records_.get_status();
  }

  // A restore completes the cross-shard transactions whose decision is in the backup.
  void apply_committed_transactions() {
    for (const auto& [shard_id, record] : std::exchange(prepared_records_, {})) {
      if (!committed_tokens_.contains({record.transaction_id, record.token})) continue;
      for (const DirectoryCreation& creation : record.changes.directory_creations)
        add_inode(shard_id, creation.inode);
      for (const LinkChange& change : record.changes.link_changes)
        link_changes_.emplace(change.inode_id, change);
    }
  }

  void add_inode(ShardId shard_id, Inode inode) {
    if (get_shard_id(inode.id) != shard_id) return;
    for (auto [entry, end] = link_changes_.equal_range(inode.id); entry != end; ++entry) {
      const LinkChange& change = entry->second;
      auto* position =
          std::ranges::find_if(inode.links, [&](const Link& link) { return link == change.removed_link; });
      if (position != inode.links.end()) position = inode.links.erase(position);
      if (change.added_link) inode.links.insert(position, *change.added_link);
    }
    const InodeChange state = make_inode_change(inode);
    if (!state.link) return;
    // The older backup is loaded first.
    InodeRecord record = field_ == &InodeRecord::older ? InodeRecord() : records_.load_record(inode.id);
    record.*field_ = {*state.link, state.other_links_checksum, state.data_generation,
                      inode.contents.content_sequence, get_permissions(inode)};
    records_.store_record(inode.id, record);
  }

  InodeRecords& records_;
  SummaryField field_;
  BackupSummary summary_;
  Status status_;
  absl::btree_map<ShardId, ChangeLogState> change_logs_;
  std::vector<std::pair<ShardId, Participant::PreparedRecord>> prepared_records_;
  absl::btree_set<std::pair<TransactionId, uint64_t>> committed_tokens_;
  absl::btree_multimap<InodeId, LinkChange> link_changes_;  // Of the committed transactions.
};

// A value that equals the backup's is ignored, so a change after a restore cannot hide one from before it.
void merge_summary(uint64_t sequence, const InodeChange& change, const InodeSummary& original,
                   std::optional<InodeSummary>& summary) {
  if (!summary) summary = original;
  if (change.data_generation != original.data_generation) summary->data_generation = change.data_generation;
  if (change.permissions && change.other_links_checksum != original.other_links_checksum)
    summary->other_links_checksum = change.other_links_checksum;
  if (change.link != original.link && sequence >= summary->link_sequence) {
    summary->link = *change.link;
    summary->link_sequence = sequence;
  }
}

void merge_permissions(const BatchPosition& position, const Permissions& permissions, InodeRecord& record) {
  std::vector<LoggedPermissions>& history = record.permissions_by_restore_count;
  if (history.size() <= position.restore_count)
    history.resize(position.restore_count + 1, {.permissions = record.older->permissions});
  if (position.sequence >= history[position.restore_count].sequence)
    history[position.restore_count] = {position.sequence, permissions};
}

// A restore from the trash takes a deletion back.
void merge_deletion(const BatchPosition& position, bool is_deleted, std::vector<LoggedDeletion>& history) {
  if (history.size() <= position.restore_count) history.resize(position.restore_count + 1);
  if (position.sequence >= history[position.restore_count].sequence)
    history[position.restore_count] = {position.sequence, is_deleted};
}

void merge_change(InodeRecords& records, const BatchPosition& position, const InodeChange& change) {
  InodeRecord record = records.load_record(change.inode_id);
  if (change.link) {
    merge_summary(position.sequence, change, record.older.value_or(InodeSummary()),
                  !record.older && !position.is_undone ? record.present : record.newer);
    record.has_unknown_permissions |= !change.permissions;
    if (record.older && change.permissions) merge_permissions(position, *change.permissions, record);
  }
  merge_deletion(position, !change.link,
                 record.older || !position.is_undone ? record.deletions_by_restore_count
                                                     : record.undone_deletions_by_restore_count);
  if (!record.older && position.survives_next_restore)
    merge_deletion({position.sequence + 1, position.restore_count}, !change.link,
                   record.inherited_deletions_by_restore_count);
  records.store_record(change.inode_id, record);
}

// True if the inode had lost its name when the restore that discarded it began.
bool has_undone_deletion(const InodeRecord& record) {
  const std::vector<LoggedDeletion>& inherited = record.inherited_deletions_by_restore_count;
  for (size_t index = 0; index < record.undone_deletions_by_restore_count.size(); ++index) {
    const bool is_revived =
        index < inherited.size() && inherited[index].sequence != 0 && !inherited[index].is_deleted;
    if (record.undone_deletions_by_restore_count[index].is_deleted && !is_revived) return true;
  }
  return false;
}

// Returns the inode's summary in one of the compared states.
using SummarySelector = std::optional<InodeSummary> (*)(const InodeRecord& record);

std::optional<InodeSummary> get_older_summary(const InodeRecord& record) { return record.older; }
std::optional<InodeSummary> get_newer_summary(const InodeRecord& record) { return record.newer; }

std::optional<InodeSummary> get_logged_summary(const InodeRecord& record) {
  if (std::ranges::any_of(record.deletions_by_restore_count, &LoggedDeletion::is_deleted) ||
      (has_undone_deletion(record) && !record.present))
    return std::nullopt;
  return record.present ? record.present : record.newer ? record.newer : record.older;
}

std::string make_path(InodeRecords& records, SummarySelector select_summary, InodeId inode_id) {
  std::string path;
  // A backup that was taken during a rename across shards can contain a cycle.
  for (absl::btree_set<InodeId> visited_ids{kRootInode}; visited_ids.insert(inode_id).second;) {
    const std::optional<InodeSummary> summary = select_summary(records.load_record(inode_id));
    if (!summary) break;
    path.insert(0, "/" + summary->link.name);
    inode_id = summary->link.directory_id;
  }
  return path.empty() ? "/" : path;
}

// Returns FileChange::kind, or an empty string. It ignores the permissions.
std::string_view get_change_kind(const InodeRecord& record, const std::optional<InodeSummary>& newer) {
  const std::optional<InodeSummary>& older = record.older;
  if (!older) return newer ? "created" : "";
  if (!newer) return "deleted";
  if (newer->data_generation != older->data_generation || newer->content_sequence != older->content_sequence)
    return "changed";
  if (record.is_unreadable) return "unreadable";
  if (newer->link != older->link) return "renamed";
  return newer->other_links_checksum != older->other_links_checksum ? "relinked" : "";
}

std::optional<Permissions> find_changed_permissions(const InodeRecord& record) {
  if (!record.older) return std::nullopt;
  for (const LoggedPermissions& logged : record.permissions_by_restore_count | std::views::reverse) {
    if (logged.permissions != record.older->permissions) return logged.permissions;
  }
  if (record.newer && record.newer->permissions != record.older->permissions)
    return record.newer->permissions;
  return std::nullopt;
}

Status visit_differences(InodeRecords& records, SummarySelector select_newer_summary,
                         const FileChangeVisitor& visitor) {
  return records.visit_records([&](InodeId inode_id, const InodeRecord& record) {
    const std::string_view kind = get_change_kind(record, select_newer_summary(record));
    const std::optional<Permissions> permissions = find_changed_permissions(record);
    const bool has_permission_change = permissions || (record.older && record.has_unknown_permissions);
    if (kind.empty() && !has_permission_change) return;
    const std::string path =
        make_path(records, record.older ? get_older_summary : select_newer_summary, inode_id);
    if (!records.get_status()) return;
    if (!kind.empty()) visitor({path, kind});
    if (has_permission_change) visitor({path, "permissions", permissions});
  });
}

}  // namespace

Task<Status> compare_backups(std::string older_path, std::string newer_path, FileChangeVisitor visitor) {
  InodeRecords records;
  BackupLoader older_loader(records, &InodeRecord::older);
  BackupLoader newer_loader(records, &InodeRecord::newer);
  RIDGE_CO_ASSIGN(const BackupHeader older_header, co_await older_loader.load_backup(older_path));
  RIDGE_CO_ASSIGN(const BackupHeader newer_header, co_await newer_loader.load_backup(newer_path));
  if (older_header.cluster_id != newer_header.cluster_id) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} and {} are backups of different clusters",
                         older_path, newer_path);
  }
  co_return visit_differences(records, get_newer_summary, visitor);
}

Task<Result<std::optional<WallTime>>> compare_with_change_log(ClusterConnection& connection, std::string path,
                                                              std::vector<InodeId> unreadable_inode_ids,
                                                              FileChangeVisitor visitor) {
  InodeRecords records;
  BackupLoader loader(records, &InodeRecord::older);
  RIDGE_CO_ASSIGN(const BackupHeader header, co_await loader.load_backup(path));
  RIDGE_CO_TRY(co_await connection.refresh_map());
  if (header.cluster_id != connection.get_map()->cluster_id)
    co_return make_error(ErrorCode::kInvalidArgument, "{} is a backup of another cluster", path);
  if (loader.get_change_logs().size() != connection.get_map()->get_shard_count())
    co_return make_error(ErrorCode::kInvalidArgument, "{} has no position in the change log of some shard",
                         path);
  Status status;
  std::optional<WallTime> end_time;
  for (const auto& [shard_id, change_log] : loader.get_change_logs()) {
    const Result<std::optional<WallTime>> shard_end_time = co_await read_change_log(
        connection, shard_id, change_log, std::bind_front(merge_change, std::ref(records)));
    if (!shard_end_time)
      status = add_context(shard_end_time.error(), "the list of changes is incomplete");
    else if (*shard_end_time)
      end_time = std::max({end_time, *shard_end_time, std::optional(header.creation_time)});
  }
  // Such a log has no record of a change of the root directory.
  if (!header.are_permissions_logged) {
    InodeRecord record = records.load_record(kRootInode);
    record.has_unknown_permissions = true;
    records.store_record(kRootInode, record);
  }
  for (const InodeId inode_id : unreadable_inode_ids) {
    InodeRecord record = records.load_record(inode_id);
    record.is_unreadable = true;
    records.store_record(inode_id, record);
  }
  RIDGE_CO_TRY(visit_differences(records, get_logged_summary, visitor));
  RIDGE_CO_TRY(status);
  co_return end_time;
}

}  // namespace ridge
