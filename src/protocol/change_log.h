#pragma once

// The change log: what each shard has done to its inodes, kept on the targets so that it outlives the
// metadata. See docs/formats/backup.md.

#include <optional>
#include <vector>

#include "layout/file_layout.h"
#include "protocol/namespace_types.h"
#include "rpc/message.h"

namespace ridge {

inline constexpr uint32_t kChangeLogCopyCount = 3;

// An inode after a change.
struct InodeChange {
  InodeId inode_id{};
  std::optional<Link> link;  // The first name, unless the inode was deleted. That of the root is empty.
  uint64_t data_generation = 0;
  // Since format version 5, with `link`.
  std::optional<Permissions> permissions;
  uint64_t other_links_checksum = 0;  // The sum of the CRC32C of each further name, as an encoded Link.
};

// An edit of a file that a backup has, which left its contents as they were.
struct LayoutChange {
  InodeId inode_id{};
  uint64_t content_sequence = 0;  // As in InodeContents.
  uint64_t previous_id = 0;       // Of the LayoutChange that this one follows, or zero.
  uint64_t id = 0;                // Random.
  uint64_t previous_layout_version = 0;
  FileLayout layout;
  std::vector<Chunk> chunks;  // At least those that changed, as stored. Sorted by index.
  std::vector<ChunkIndex> erased_chunk_indexes;
};

struct LayoutChangeList {
  std::vector<LayoutChange> changes;
};

// A part of the changes of one Raft log entry.
struct ChangeBatch {
  std::vector<InodeChange> changes;
  // The fragments of consecutive batches concatenate to one encoded LayoutChangeList.
  std::string layout_fragment;
  uint32_t fragment_index = 0;
  bool has_next_fragment = false;
};

// The contents of one blob.
struct ChangeLogPage {
  uint64_t first_sequence = 0;
  std::vector<ChangeBatch> batches;
  bool follows_restore = false;  // A restore skipped the sequence numbers before it.
  // If false, the shard acknowledges no further change before it has stored another page.
  bool is_unsealed = false;
  // With `follows_restore`: the end of the log that the restore read, and whether a later page was damaged.
  uint64_t restored_end_sequence = 0;
  bool has_lost_tail = false;
  // The page announces the first `target_count` targets, except these. One of them gets the next page.
  uint32_t target_count = 0;
  std::vector<TargetId> evacuated_target_ids;
  // A restore continues past these.
  uint64_t last_grant_sequence = 0;
  uint64_t next_inode_sequence = 0;
  // With `follows_restore`: the targets that may hold later pages than the restore read.
  std::vector<TargetId> unread_target_ids;
  // With `follows_restore`: ChangeLogState::end_sequence of the restored state plus one, or zero if that
  // state had no log.
  std::optional<uint64_t> restored_content_sequence;
  // With `follows_restore`: a later page than the restore found, whose id a target had recorded. Or zero.
  BlobId missing_page_blob_id{};
  WallTime write_time;  // Since format version 5. It is only shown to the operator.
};

// A shard stores it from the first backup on.
struct ChangeLogState {
  // The batches that are not yet on the targets.
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;
  // These three are for the next page.
  bool follows_restore = false;
  uint64_t restored_end_sequence = 0;
  bool has_lost_tail = false;
  uint32_t stored_fragment_count = 0;  // Of a LayoutChangeList that is on the targets only in part.

  // A backup may have the contents whose InodeContents::content_sequence is at most this.
  uint64_t backed_up_sequence = 0;
  uint64_t backup_count = 0;

  // The targets keep the pages from `first_page_number` on.
  uint64_t first_page_number = 0;
  uint64_t next_page_number = 0;
  // `next_page_number` at the end of each period of the retention time, oldest first.
  std::vector<uint64_t> period_end_page_numbers;
  Duration period_age{};
  uint32_t announced_target_count = 0;  // ChangeLogPage::target_count of the last page.
  // The failed and draining targets whose pages have been copied to others. Sorted.
  std::vector<TargetId> evacuated_target_ids;

  bool needs_replay = false;        // From a restore until the layout changes after its backup are applied.
  Duration newer_blob_retention{};  // What remains of RestoreOptions::newer_blob_retention.

  bool is_unsealed = false;  // The last page is unsealed, and no leader has begun to store a sealed one.
  // The union of `evacuated_target_ids` of the last stored page and of the later attempts. Sorted.
  std::vector<TargetId> unannounced_target_ids;
  std::vector<TargetId> unread_target_ids;  // For the next page.
  // The sum of the targets' reconcile sequences when the copies of all pages were last counted and completed.
  uint64_t checked_reconcile_sum = 0;
  // After an override of a shard without a log: only `newer_blob_retention` is in use.
  bool is_disabled = false;
  std::optional<uint64_t> restored_content_sequence;  // For the next page.
  BlobId missing_page_blob_id{};                      // For the next page.
  // Since format version 5. A page's number is at least this plus get_clock_page_number().
  uint64_t page_number_offset = 0;
};

// The upper half of a shard's blob ids belongs to the change log. Format version 1 used its first half.
constexpr BlobId get_first_change_log_blob_id(ShardId shard_id) {
  return make_blob_id(make_grant_id(shard_id, uint64_t{1} << 41), 0);
}

// All copies of a page have this id.
constexpr BlobId get_page_blob_id(ShardId shard_id, uint64_t page_number) {
  return make_blob_id(make_grant_id(shard_id, uint64_t{3} << 40), page_number);
}

// Returns the lowest id of the pages from `page_number` on. Zero includes those of format version 1.
constexpr BlobId get_first_page_blob_id(ShardId shard_id, uint64_t page_number) {
  return page_number == 0 ? get_first_change_log_blob_id(shard_id) : get_page_blob_id(shard_id, page_number);
}

// Makes a shard log its changes from now on, and the layout changes of all files until EndBackupCutRequest.
// Safe to retry.
struct BeginBackupCutRequest {
  static constexpr MethodId kMethod = 485;
  static constexpr Role kMinimumRole = Role::kAdmin;
  struct Reply {
    uint64_t backup_number = 0;
  };
};

// States that the backup has no contents that are saved from now on. Fails with kConflict if another backup
// has begun. Safe to retry.
struct EndBackupCutRequest {
  static constexpr MethodId kMethod = 486;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;

  uint64_t backup_number = 0;
};

// Waits for a few seconds at most until all earlier changes are on the targets. Safe to retry.
struct SealChangeLogRequest {
  static constexpr MethodId kMethod = 487;
  static constexpr Role kMinimumRole = Role::kAdmin;
  struct Reply {
    uint64_t end_sequence = 0;  // Of the earlier changes.
  };
};

}  // namespace ridge
