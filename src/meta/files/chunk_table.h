#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "layout/record_size.h"
#include "meta/files/chunk_cache.h"
#include "meta/files/file_options.h"
#include "meta/files/reclamation/deletion_queue.h"
#include "meta/files/target_index.h"
#include "meta/inode.h"
#include "protocol/file_messages.h"

namespace ridge {

// The load of a chunk whose record must not grow any further.
inline constexpr uint64_t kFullRecordLoadPercent = UINT32_MAX;

// Returns the size of the chunk's patches, in percent of the bounds in `options`.
uint64_t get_patch_load_percent(const Chunk& chunk, const FileOptions& options);

// Stores chunks, and keeps everything that is derived from their blobs.
class ChunkTable {
 public:
  struct Page {
    std::vector<Chunk> chunks;
    ChunkIndex end_index = 0;  // `chunks` has all stored chunks up to this index.
  };

  ChunkTable(FileTotals& totals, TargetIndex& target_index, DeletionQueue& deletions,
             const FileOptions& options)
      : totals_(totals), target_index_(target_index), deletions_(deletions), options_(options) {}

  // Call it at the start of a term, so that a failover lets no record grow past its bound.
  void load_full_chunks(Transaction& transaction);

  // These return chunks as they are stored.
  std::optional<Chunk> load_chunk(Transaction& transaction, const Inode& inode, ChunkIndex index) const;
  Page scan_chunks(Transaction& transaction, const Inode& inode, ChunkIndex first_index, ChunkIndex end_index,
                   size_t limit, size_t max_encoded_bytes = SIZE_MAX) const;
  // Leaves out chunk 0, and also works for a deleted file.
  Page scan_later_chunks(Transaction& transaction, InodeId inode_id, ChunkIndex first_index,
                         ChunkIndex end_index, size_t limit, size_t max_encoded_bytes = SIZE_MAX) const;
  // Returns a page of normalized chunks that fits a reply.
  Page read_chunks(Transaction& transaction, const Inode& inode, ChunkIndex first_index, ChunkIndex end_index,
                   size_t limit) const;
  // Returns the indexes, from `first_index` on, of up to `limit` chunks with ChunkFlags::needs_work().
  static std::vector<ChunkIndex> list_chunks_with_work(Transaction& transaction, const Inode& inode,
                                                       ChunkIndex first_index, size_t limit);

  // As ChunkStore::replace_chunk(), except that the caller stores chunk 0. End with queue_dropped_blobs().
  void replace_chunk(Transaction& transaction, InodeId inode_id, const Chunk* old_chunk,
                     const Chunk* new_chunk);
  // Records a new live blob, which is dropped unless the transaction attaches it.
  void add_unattached_blob(const BlobRef& blob) {
    reference_changes_.push_back({blob.blob_id, blob.target_id, -1});
  }
  void queue_dropped_blobs(uint64_t change_sequence = 0);
  // Returns the blobs that queue_dropped_blobs() would queue, sorted by id.
  std::vector<DroppedBlob> take_dropped_blobs();
  void flush(Transaction& transaction) { cache_.flush(transaction); }

  // The chunks of the file that were at their bounds when they were last stored in this term, with their
  // get_patch_load_percent().
  std::vector<std::pair<ChunkIndex, uint64_t>> list_overfull_chunks(InodeId inode_id) const;
  bool is_chunk_overfull(InodeId inode_id, ChunkIndex index) const {
    return overfull_chunks_.contains({inode_id, index});
  }
  // Records the present load of an overfull chunk as what a fold could not remove.
  void record_residual_load(InodeId inode_id, ChunkIndex index);
  // Returns zero if the load of the chunk has since been below the recorded one.
  uint64_t get_residual_load_percent(InodeId inode_id, ChunkIndex index) const;
  // Rises whenever a chunk gets a FileKey::kFoldableChunk key.
  uint64_t get_foldable_sequence() const { return foldable_sequence_; }

 private:
  struct ReferenceChange {
    BlobId blob_id{};
    TargetId target_id{};
    int count = 0;
  };

  void set_load_percent(Transaction& transaction, InodeId inode_id, ChunkIndex index, uint64_t load_percent);
  void account_blobs(Transaction& transaction, InodeId inode_id, ChunkIndex index, const Chunk* old_chunk,
                     const Chunk* new_chunk);

  FileTotals& totals_;
  TargetIndex& target_index_;
  DeletionQueue& deletions_;
  const FileOptions& options_;
  ChunkCache cache_;
  uint64_t foldable_sequence_ = 0;
  std::vector<ReferenceChange> reference_changes_;  // Of the present transaction.
  absl::btree_map<std::pair<InodeId, ChunkIndex>, uint64_t> overfull_chunks_;
  absl::btree_map<std::pair<InodeId, ChunkIndex>, uint64_t> residual_load_percents_;
};

}  // namespace ridge
