#pragma once

#include <absl/container/btree_map.h>

#include "layout/chunk.h"
#include "meta/files/file_keys.h"

namespace ridge {

// The keys of the chunks after chunk 0. Chunks of many layers stay decoded, and are written once for each log
// entry, because many writers of one file would otherwise decode and replicate all layers at every commit.
class ChunkCache {
 public:
  std::optional<Chunk> load_chunk(Transaction& transaction, InodeId inode_id, ChunkIndex index) const;
  // The transaction must also write the inode, which makes readers wait for its commit.
  void store_chunk(Transaction& transaction, InodeId inode_id, const Chunk& chunk);
  void erase_chunk(Transaction& transaction, InodeId inode_id, ChunkIndex index);
  // Returns null if the stored value is current. A cached chunk always has a stored key.
  const Chunk* find_chunk(InodeId inode_id, ChunkIndex index) const;

  void flush(Transaction& transaction);

 private:
  using ChunkId = std::pair<InodeId, ChunkIndex>;

  struct Entry {
    Chunk chunk;
    bool is_dirty = false;
  };

  void evict_chunk(ChunkId id);

  absl::btree_map<ChunkId, Entry> entries_;
  std::vector<ChunkId> dirty_ids_;
  uint64_t layer_count_ = 0;
};

}  // namespace ridge
