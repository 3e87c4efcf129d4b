#include "backup/verification.h"

#include <absl/container/btree_map.h>

#include "meta/files/reclamation/grant_table.h"
#include "meta/inode.h"
#include "replica/write_list.h"
#include "root/records.h"

namespace ridge {
namespace {

// What the records of one group say that it holds, and what it does hold.
class GroupCensus {
 public:
  Status add_root_key(std::string_view key, std::string_view value) {
    if (key == kRootHeaderKey) ++counts_["headers"].actual;
    if (key.starts_with(ShardRecord::kKeyPrefix)) ++counts_["groups"].actual;
    if (key.starts_with(ServerRecord::kKeyPrefix)) ++counts_["servers"].actual;
    if (!key.starts_with(TargetRecord::kKeyPrefix)) return {};
    RIDGE_ASSIGN(const auto target, decode<TargetRecord>(value));
    ++counts_["targets"].actual;
    expect_at_least("targets", to_integer(target.info.id));
    expect_at_least("servers", to_integer(target.info.server_id));
    return {};
  }

  Status add_shard_key(std::string_view key, std::string_view value) {
    const auto has_prefix = [&](auto prefix) { return key.starts_with(static_cast<char>(prefix)); };
    if (has_prefix(KeyPrefix::kChangeLogState)) ++counts_["change log records"].actual;
    if (has_prefix(KeyPrefix::kEntry)) ++counts_["directory entries"].actual;
    if (has_prefix(KeyPrefix::kXattr))
      counts_["bytes of attribute names"].actual += key.size() - sizeof(InodeId);
    if (has_prefix(KeyPrefix::kInode)) {
      RIDGE_ASSIGN(const auto inode, decode<Inode>(value));
      add_inode(inode);
    } else if (has_prefix(FileKey::kChunk)) {
      RIDGE_ASSIGN(const auto chunk, decode<Chunk>(value));
      add_chunk(chunk);
    } else if (has_prefix(FileKey::kGrant)) {
      RIDGE_ASSIGN(const uint64_t blob_count, GrantTable::count_live_blobs(value));
      counts_["blobs in grants"].actual += blob_count;
    } else if (key == make_key(FileKey::kTotals)) {
      RIDGE_ASSIGN(const auto totals, decode<FileTotals::Record>(value));
      ++counts_["records of counters"].actual;
      counts_["files"].expected = totals.counts.file_count;
      counts_["blobs"].expected = totals.counts.blob_count;
      counts_["blobs in grants"].expected = totals.counts.blob_count + totals.counts.pending_deletion_count;
    }
    return {};
  }

  void expect_at_least(std::string_view name, uint64_t count) {
    counts_[name].expected = std::max(counts_[name].expected, count);
  }
  uint32_t get_max_target_id() const { return max_target_id_; }

  Status check_counts(ShardId shard_id) const {
    for (const auto& [name, count] : counts_) {
      if (count.actual >= count.expected) continue;
      return make_error(ErrorCode::kCorrupt, "metadata group {} has {} of its {} {}", shard_id, count.actual,
                        count.expected, name);
    }
    return {};
  }

 private:
  struct Count {
    uint64_t expected = 0;
    uint64_t actual = 0;
  };

  void add_inode(const Inode& inode) {
    counts_["bytes of attribute names"].expected += inode.xattr_list_size;
    if (inode.directory) counts_["directory entries"].expected += inode.directory->entry_count;
    if (inode.type != FileType::kRegular) return;
    ++counts_["files"].actual;
    counts_["records of counters"].expected = 1;
    counts_["chunks"].expected += inode.contents.layout.chunk_counts.total;
    if (inode.contents.first_chunk) add_chunk(*inode.contents.first_chunk);
  }

  void add_chunk(const Chunk& chunk) {
    ++counts_["chunks"].actual;
    const std::vector<SizedBlob> blobs = list_blobs(chunk);
    counts_["blobs"].actual += blobs.size();
    for (const SizedBlob& sized : blobs)
      max_target_id_ = std::max(max_target_id_, to_integer(sized.blob.target_id));
  }

  absl::btree_map<std::string_view, Count> counts_;
  uint32_t max_target_id_ = 0;
};

struct BackupCensus {
  Task<> add_keys(ShardId shard_id, Bytes write_list) {
    GroupCensus& group = groups[shard_id];
    // read_backup() has checked the list.
    (void)visit_writes(write_list.view(), [&](std::string_view key, std::optional<std::string_view> value) {
      if (status && value)
        status = shard_id == kRootShard ? group.add_root_key(key, *value) : group.add_shard_key(key, *value);
    });
    co_return;
  }

  Status check_groups(uint32_t group_count) {
    RIDGE_TRY(status);
    for (uint32_t index = 1; index < group_count; ++index) {
      GroupCensus& group = groups[ShardId{index}];
      // This is a shard's last key, so it is missing from any copy that ended early.
      group.expect_at_least("change log records", 1);
      RIDGE_TRY(group.check_counts(ShardId{index}));
      const uint32_t max_target_id = group.get_max_target_id();
      groups[kRootShard].expect_at_least("targets", max_target_id);
    }
    groups[kRootShard].expect_at_least("headers", 1);
    groups[kRootShard].expect_at_least("groups", group_count);
    return groups[kRootShard].check_counts(kRootShard);
  }

  absl::btree_map<ShardId, GroupCensus> groups;
  Status status;
};

}  // namespace

Task<Result<BackupSummary>> verify_backup(std::string path) {
  BackupCensus census;
  RIDGE_CO_ASSIGN(BackupSummary summary,
                  co_await read_backup(path, std::bind_front(&BackupCensus::add_keys, &census)));
  const Status status = census.check_groups(static_cast<uint32_t>(summary.header.positions.size()));
  if (!status) co_return add_context(status.error(), path + " is incomplete");
  co_return summary;
}

}  // namespace ridge
