#include "backup/comparison.h"

#include <absl/container/btree_map.h>

#include "meta/inode.h"
#include "meta/records.h"
#include "replica/write_list.h"

namespace ridge {
namespace {

struct InodeSummary {
  Link link;
  uint64_t data_generation = 0;
};

struct BackupInodes {
  absl::btree_map<InodeId, InodeSummary> summaries;  // Of the inodes that have a name.
  Status status;
};

Task<> add_inodes(BackupInodes& inodes, ShardId shard_id, Bytes write_list) {
  if (shard_id == kRootShard) co_return;
  const std::string prefix = make_key(KeyPrefix::kInode);
  const Status status =
      visit_writes(write_list.view(), [&](std::string_view key, std::optional<std::string_view> value) {
        if (!value || !key.starts_with(prefix)) return;
        const Result<Inode> inode = decode<Inode>(*value);
        if (!inode) {
          inodes.status = inode.error();
        } else if (!inode->links.empty()) {
          inodes.summaries[inode->id] = {inode->links.front(), inode->contents.layout.data_generation};
        }
      });
  if (!status) inodes.status = status;
}

Task<Result<BackupHeader>> load_inodes(std::string path, BackupInodes& inodes) {
  RIDGE_CO_ASSIGN(const BackupSummary summary,
                  co_await read_backup(std::move(path), std::bind_front(add_inodes, std::ref(inodes))));
  RIDGE_CO_TRY(inodes.status);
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
  for (const auto& [inode_id, summary] : older.summaries) {
    const auto entry = newer.summaries.find(inode_id);
    if (entry == newer.summaries.end()) {
      visitor(make_path(older, inode_id), "deleted");
    } else if (entry->second.data_generation != summary.data_generation) {
      visitor(make_path(older, inode_id), "changed");
    } else if (entry->second.link != summary.link) {
      visitor(make_path(older, inode_id), "renamed");
    }
  }
  for (const auto& [inode_id, summary] : newer.summaries) {
    if (!older.summaries.contains(inode_id)) visitor(make_path(newer, inode_id), "created");
  }
  co_return {};
}

}  // namespace ridge
