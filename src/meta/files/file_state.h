#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <vector>

#include "meta/change_log/change_queue.h"
#include "meta/files/chunk_table.h"
#include "meta/files/mirrors/blob_recorder.h"
#include "meta/files/mirrors/transfer_table.h"
#include "meta/files/reclamation/grant_table.h"
#include "meta/files/repair/map_tracker.h"
#include "meta/files/resync/file_watch.h"
#include "meta/files/resync/resync_claims.h"
#include "meta/files/resync/resync_pacer.h"
#include "meta/files/resync/resync_queue.h"
#include "meta/files/writes/late_blob_checker.h"
#include "meta/files/writes/layout_holds.h"
#include "meta/files/writes/write_holds.h"
#include "meta/shard.h"

namespace ridge {

// A request whose reply has `is_pending` waits this long in total, and its client then repeats it. So the
// work may outlast a short ConnectionOptions::shard_timeout.
inline constexpr Duration kPendingReplyDelay = 1s;

// A file, and those of its chunks that a scan selected. They are normalized.
struct FileChunks {
  Inode inode;
  std::vector<Chunk> chunks;
};

// The tables of one shard's files, which its request handlers and background tasks share.
struct FileState {
  FileState(Shard& owner, Transaction& transaction, const FileOptions& file_options);

  bool is_resync_paused() const { return connection.get_settings().is_resync_paused; }
  // Rises with each edit of the file, and of a few others. It tells that a snapshot is current without a
  // read.
  uint32_t& get_edit_count(InodeId inode_id) {
    return edit_counts_[to_integer(inode_id) % edit_counts_.size()];
  }
  // Returns once `map_tracker` has a map of at least `map_epoch`.
  Task<Status> adopt_map(uint64_t map_epoch);
  // True if the file has no lost byte, and no damage to a target is still to be applied to the chunks.
  bool is_known_intact(const FileLayout& layout) const {
    return layout.chunk_counts.lost == 0 && map_tracker.count_unchecked_targets() == 0;
  }
  // Returns nullopt if there is no such regular file.
  std::optional<Inode> find_file(Transaction& transaction, InodeId inode_id);
  // Returns the chunks with a blob on `target_ids` in the next few groups of the TargetIndex, and advances
  // `cursor` as TargetIndex::scan_groups() does. It stops early after `max_record_bytes`.
  std::vector<FileChunks> scan_target_chunks(Transaction& transaction, const TargetSet& target_ids,
                                             std::string& cursor, uint64_t max_record_bytes = UINT64_MAX);
  // The same, in short scan turns of the shard. A file may appear in several consecutive entries.
  Task<std::vector<FileChunks>> scan_target_chunks_in_turns(const TargetSet& target_ids, std::string& cursor,
                                                            uint64_t max_record_bytes);
  // Makes blobs that passed GrantTable::check_claim() live. Those that the transaction does not attach are
  // deleted. Their targets are in the connection's map.
  void claim_blobs(Transaction& transaction, std::span<const BlobRef> blobs);
  // Queues the blobs that the transaction dropped for deletion. `is_automatic` says that no user deleted or
  // overwrote their bytes, so another backup may need them: during the retention after a restore they are
  // left to garbage collection.
  void drop_blobs(Transaction& transaction, uint64_t change_sequence, bool is_automatic);
  // True if the blob is from before a restore or override, and a move would not free its space yet.
  bool is_blob_retained(BlobId blob_id) const;
  void flush(Transaction& transaction);

  Shard& shard;
  Leadership& leadership;
  ClusterConnection& connection;
  const FileOptions options;
  FileTotals totals;
  ChangeQueue changes;
  GrantTable grants;
  DeletionQueue deletions;
  TargetIndex target_index;
  ChunkTable chunks;
  TransferTable transfers;
  MapTracker map_tracker;
  LateBlobChecker late_blobs{connection, map_tracker};
  ResyncQueue queue;
  ResyncClaims claims{options.claim_timeout, queue.get_work_condition()};
  ResyncPacer pacer{options, totals.get().counts};
  ResyncStatistics statistics;
  WriteHolds write_holds;
  LayoutHolds layout_holds;
  BlobRecorder::Registry blob_recorders;
  FileWatch::Registry watches;
  // A background pass is expected to protect all of their present contents.
  absl::flat_hash_set<InodeId> resyncing_inode_ids;
  // They have blobs that still count as live, although their last deletion may have been sent or skipped.
  absl::flat_hash_set<GrantId> deleting_grant_ids;

 private:
  // Direct-mapped by inode id. The size is a prime, because ids come in aligned runs.
  std::array<uint32_t, 16381> edit_counts_{};
};

}  // namespace ridge
