#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "meta/files/file_keys.h"
#include "meta/inode.h"
#include "protocol/shard_admin_messages.h"

namespace ridge {

// Returns what one file adds to FileCounts, apart from its blobs. A lost file without a name only awaits its
// last close, so it adds nothing to the health counters.
FileCounts count_file(const InodeContents& contents, bool has_name);
// A file in the trash counts only as work for resync and repair.
FileCounts count_file(const Inode& inode);

// The counters and sequence numbers of a shard's files. They are written once for each log entry.
class FileTotals {
 public:
  struct Record {
    FileCounts counts;
    uint64_t last_grant_sequence = 0;
    uint64_t first_deletion_sequence = 0;
    uint64_t end_deletion_sequence = 0;
    uint64_t last_queue_timestamp = 0;
    // After a restore from a backup, ChangeLogState::newer_blob_retention applies to the grants up to this
    // one.
    uint64_t restored_grant_sequence = 0;
    WallTime restored_blob_expiry_time;  // Only format version 1 used it.
    // The highest ChunkFlags::domain_count since `counts.deferred_bytes` was last zero.
    uint32_t deferred_domain_count = 0;
    // The inodes below this one are of an earlier incarnation, which may have given them versions that
    // clients still cache. Their next layout_version and data_generation are at least `minimum_version`.
    uint64_t first_new_inode_sequence = 0;
    uint64_t minimum_version = 0;
    // The parts of `counts.deferred_bytes` outside of kDefaultPool, with domain counts like the one above.
    std::vector<PoolDemand> pool_demands;
    // Bits 64 to 127 of two counts, which 16 sparse files can reach. Since format version 6.
    uint64_t logical_bytes_high = 0;
    uint64_t unprotected_bytes_high = 0;
  };

  // A recount in progress. Changes of the files that it has passed are applied to it, so that it can be
  // compared with the counters at its end, whatever was written meanwhile.
  struct Recount {
    InodeId end_inode_id{};
    FileCounts counts;
    // The first uncounted chunk of each passed file whose later chunks are counted in separate steps.
    absl::btree_map<InodeId, ChunkIndex> next_chunk_indexes;
  };

  explicit FileTotals(Transaction& transaction);

  const Record& get() const { return record_; }
  // Returns `counts` with UINT64_MAX for each byte count that has wrapped around.
  FileCounts get_saturated_counts() const;
  // Returns Record::minimum_version, or zero for an inode of the present incarnation.
  uint64_t get_minimum_version(InodeId inode_id) const {
    const InodeId first_new_id = make_inode_id(get_shard_id(inode_id), record_.first_new_inode_sequence);
    return inode_id < first_new_id ? record_.minimum_version : 0;
  }
  // The caller's transaction must write some key.
  Record& modify() {
    is_dirty_ = true;
    return record_;
  }
  void add_counts(InodeId inode_id, const FileCounts& counts, ChunkIndex chunk_index = 0);
  // Counts a change of a chunk's flags. Null stands for no chunk.
  void count_chunk_flags(InodeId inode_id, const Chunk* old_chunk, const Chunk* new_chunk);
  // Returns `counts.deferred_bytes` for each pool that has some.
  std::vector<PoolDemand> list_pool_demands() const;
  // Makes the present transaction wait until the counters are committed.
  void depend_on_counts(Leadership& leadership, Transaction& transaction) const;

  std::optional<Recount>& get_recount() { return recount_; }
  // Call it before flush() if the cluster has format version 6.
  void enable_high_bits() { has_stored_high_bits_ = true; }
  void flush(Transaction& transaction);

 private:
  // Only queued and deleted files have chunks with deferred bytes, so a remainder comes from damaged flags.
  void clear_unowned_demands();

  Record record_;
  bool is_dirty_ = false;
  // A new leader may not have the newest map yet.
  bool has_stored_high_bits_ = record_.logical_bytes_high > 0 || record_.unprotected_bytes_high > 0;
  std::optional<Recount> recount_;
};

}  // namespace ridge
