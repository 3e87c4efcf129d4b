#include "backup/comparison.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "backup/change_log_reader.h"
#include "meta/inode.h"
#include "meta/namespace/coordinator.h"
#include "meta/namespace/participant.h"
#include "meta/records.h"
#include "replica/write_list.h"

namespace ridge {
namespace {

struct InodeSummary {
  Link link;
  uint64_t data_generation = 0;
  uint64_t content_sequence = 0;  // It differs if a restore let the file reach one generation twice.
  bool is_unreadable = false;
  uint64_t link_sequence = 0;  // The batch of the change log that `link` is from.
};

using PreparedRecord = Participant::PreparedRecord;

struct BackupInodes {
  absl::btree_map<InodeId, InodeSummary> summaries;  // Of the inodes that have a name.
  absl::btree_map<InodeId, Link> second_links;
  absl::btree_map<ShardId, ChangeLogState> change_logs;
  std::vector<std::pair<ShardId, PreparedRecord>> prepared_records;
  absl::btree_set<std::pair<TransactionId, uint64_t>> committed_tokens;
  Status status;
};

void add_inode(BackupInodes& inodes, ShardId shard_id, const Inode& inode) {
  if (get_shard_id(inode.id) != shard_id) return;
  InodeSummary& summary = inodes.summaries[inode.id] = {
      {}, inode.contents.layout.data_generation, inode.contents.content_sequence};
  if (!inode.links.empty()) summary.link = inode.links.front();
  if (inode.links.size() > 1) inodes.second_links[inode.id] = inode.links[1];
}

Status add_record(BackupInodes& inodes, ShardId shard_id, std::string_view key, std::string_view value) {
  if (key == make_key(KeyPrefix::kChangeLogState)) {
    RIDGE_ASSIGN(inodes.change_logs[shard_id], decode<ChangeLogState>(value));
  } else if (key.starts_with(make_key(KeyPrefix::kInode))) {
    RIDGE_ASSIGN(const auto inode, decode<Inode>(value));
    add_inode(inodes, shard_id, inode);
  } else if (key.starts_with(make_key(KeyPrefix::kPreparedTransaction))) {
    RIDGE_ASSIGN(auto record, decode<PreparedRecord>(value));
    inodes.prepared_records.emplace_back(shard_id, std::move(record));
  } else if (key.starts_with(make_key(KeyPrefix::kCommitDecision))) {
    RIDGE_ASSIGN(const auto decision, decode<Coordinator::Attempt>(value));
    for (const auto& participant : decision.participants)
      inodes.committed_tokens.emplace(decision.id, participant.token);
  }
  return {};
}

Task<> add_inodes(BackupInodes& inodes, ShardId shard_id, Bytes write_list) {
  if (shard_id == kRootShard) co_return;
  const Status status =
      visit_writes(write_list.view(), [&](std::string_view key, std::optional<std::string_view> value) {
        if (value && inodes.status) inodes.status = add_record(inodes, shard_id, key, *value);
      });
  if (!status) inodes.status = status;
}

// A restore completes the cross-shard transactions whose decision is in the backup.
void apply_committed_transactions(BackupInodes& inodes) {
  for (const auto& [shard_id, record] : inodes.prepared_records) {
    if (!inodes.committed_tokens.contains({record.transaction_id, record.token})) continue;
    for (const DirectoryCreation& creation : record.changes.directory_creations)
      add_inode(inodes, shard_id, creation.inode);
    for (const LinkChange& change : record.changes.link_changes) {
      const auto entry = inodes.summaries.find(change.inode_id);
      if (entry != inodes.summaries.end() && entry->second.link == change.removed_link.value_or(Link()))
        entry->second.link = change.added_link.value_or(inodes.second_links[change.inode_id]);
    }
  }
}

Task<Result<BackupHeader>> load_inodes(std::string path, BackupInodes& inodes) {
  RIDGE_CO_ASSIGN(const BackupSummary summary,
                  co_await read_backup(std::move(path), std::bind_front(add_inodes, std::ref(inodes))));
  RIDGE_CO_TRY(inodes.status);
  apply_committed_transactions(inodes);
  absl::erase_if(inodes.summaries, [](const auto& entry) { return entry.second.link == Link(); });
  co_return summary.header;
}

std::string make_path(const BackupInodes& inodes, InodeId inode_id) {
  std::string path;
  // The limit ends a cycle, which a backup taken during a rename across shards can contain.
  for (size_t depth = 0; depth < inodes.summaries.size(); ++depth) {
    const auto entry = inodes.summaries.find(inode_id);
    if (entry == inodes.summaries.end()) break;
    path.insert(0, "/" + entry->second.link.name);
    inode_id = entry->second.link.directory_id;
  }
  return path;
}

void visit_differences(const BackupInodes& older, const BackupInodes& newer,
                       const FileChangeVisitor& visitor) {
  for (const auto& [inode_id, summary] : older.summaries) {
    const auto entry = newer.summaries.find(inode_id);
    if (entry == newer.summaries.end()) {
      visitor(make_path(older, inode_id), "deleted");
    } else if (entry->second.data_generation != summary.data_generation ||
               entry->second.content_sequence != summary.content_sequence) {
      visitor(make_path(older, inode_id), "changed");
    } else if (entry->second.is_unreadable) {
      visitor(make_path(older, inode_id), "unreadable");
    } else if (entry->second.link != summary.link) {
      visitor(make_path(older, inode_id), "renamed");
    }
  }
  for (const auto& [inode_id, summary] : newer.summaries) {
    if (!older.summaries.contains(inode_id)) visitor(make_path(newer, inode_id), "created");
  }
}

// A value that equals the backup's is ignored, so a change after a restore cannot hide one from before it.
void merge_change(uint64_t sequence, const InodeChange& change, const BackupInodes& older,
                  BackupInodes& newer) {
  const auto entry = older.summaries.find(change.inode_id);
  const InodeSummary original = entry == older.summaries.end() ? InodeSummary() : entry->second;
  InodeSummary& summary = newer.summaries[change.inode_id];
  if (change.data_generation != original.data_generation) summary.data_generation = change.data_generation;
  if (change.link != original.link && sequence >= summary.link_sequence) {
    summary.link = *change.link;
    summary.link_sequence = sequence;
  }
}

}  // namespace

Task<Status> compare_backups(std::string older_path, std::string newer_path, FileChangeVisitor visitor) {
  BackupInodes older;
  BackupInodes newer;
  RIDGE_CO_ASSIGN(const BackupHeader older_header, co_await load_inodes(older_path, older));
  RIDGE_CO_ASSIGN(const BackupHeader newer_header, co_await load_inodes(newer_path, newer));
  if (older_header.cluster_id != newer_header.cluster_id) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} and {} are backups of different clusters",
                         older_path, newer_path);
  }
  visit_differences(older, newer, visitor);
  co_return {};
}

Task<Status> compare_with_change_log(ClusterConnection& connection, std::string path,
                                     std::vector<InodeId> unreadable_inode_ids, FileChangeVisitor visitor) {
  BackupInodes older;
  RIDGE_CO_ASSIGN(const BackupHeader header, co_await load_inodes(path, older));
  RIDGE_CO_TRY(co_await connection.refresh_map());
  if (header.cluster_id != connection.get_map()->cluster_id)
    co_return make_error(ErrorCode::kInvalidArgument, "{} is a backup of another cluster", path);
  if (older.change_logs.size() != connection.get_map()->get_shard_count())
    co_return make_error(ErrorCode::kInvalidArgument, "{} has no position in the change log of some shard",
                         path);
  BackupInodes newer = older;
  absl::btree_set<InodeId> deleted_ids;
  // For the inodes that the backup lacks, the changes that are still in effect take precedence.
  BackupInodes present;
  absl::btree_set<InodeId> undone_deletion_ids;
  const auto apply_change = [&](uint64_t sequence, const InodeChange& change, bool is_undone) {
    const bool is_new = !older.summaries.contains(change.inode_id);
    if (change.link)
      merge_change(sequence, change, older, is_new && !is_undone ? present : newer);
    else
      (is_new && is_undone ? undone_deletion_ids : deleted_ids).insert(change.inode_id);
  };
  Status result;
  for (const auto& [shard_id, change_log] : older.change_logs) {
    const Status status = co_await read_change_log(connection, shard_id, change_log, apply_change);
    if (!status) result = add_context(status.error(), "the list of changes is incomplete");
  }
  for (const InodeId inode_id : unreadable_inode_ids) {
    if (older.summaries.contains(inode_id)) newer.summaries[inode_id].is_unreadable = true;
  }
  for (const InodeId inode_id : undone_deletion_ids) newer.summaries.erase(inode_id);
  for (auto& [inode_id, summary] : present.summaries) newer.summaries[inode_id] = std::move(summary);
  for (const InodeId inode_id : deleted_ids) newer.summaries.erase(inode_id);
  visit_differences(older, newer, visitor);
  co_return result;
}

}  // namespace ridge
