#include "meta/files/chunk_cache.h"

#include "layout/validation.h"
#include "meta/files/chunk_checks.h"

namespace ridge {
namespace {

constexpr uint64_t kMinCachedLayerCount = 8;
// About 40 MiB: an 8 GB file that is written in records of 32 KiB.
constexpr uint64_t kMaxTotalLayerCount = 256 * 1024UL;

// Further ranges count as the fraction of a layer that they take in memory.
uint64_t count_layers(const Chunk& chunk) {
  uint64_t byte_count = 0;
  visit_layers(chunk, [&](const Layer& layer) {
    byte_count += sizeof(Layer) + (layer.ranges.size() - 1) * sizeof(ByteRange);
  });
  return byte_count / sizeof(Layer);
}

}  // namespace

const Chunk* ChunkCache::find_chunk(InodeId inode_id, ChunkIndex index) const {
  const auto entry = entries_.find({inode_id, index});
  return entry == entries_.end() ? nullptr : &entry->second.chunk;
}

std::optional<Chunk> ChunkCache::load_chunk(Transaction& transaction, InodeId inode_id,
                                            ChunkIndex index) const {
  if (const Chunk* chunk = find_chunk(inode_id, index)) return *chunk;
  std::optional<Chunk> chunk = load_record<Chunk>(transaction, make_key(FileKey::kChunk, inode_id, index));
  if (chunk) assert_valid_chunk(inode_id, validate_stored_chunk(*chunk, index));
  return chunk;
}

void ChunkCache::evict_chunk(ChunkId id) {
  if (const auto entry = entries_.extract(id)) layer_count_ -= count_layers(entry.mapped().chunk);
}

void ChunkCache::store_chunk(Transaction& transaction, InodeId inode_id, const Chunk& chunk) {
  const ChunkId id{inode_id, chunk.index};
  const uint64_t layer_count = count_layers(chunk);
  const auto entry = entries_.find(id);
  if (entry != entries_.end() && layer_count >= kMinCachedLayerCount) {
    layer_count_ += layer_count - count_layers(entry->second.chunk);
    entry->second.chunk = chunk;
    if (!std::exchange(entry->second.is_dirty, true)) dirty_ids_.push_back(id);
    return;
  }
  evict_chunk(id);
  transaction.put(make_key(FileKey::kChunk, inode_id, chunk.index), encode(chunk));
  if (layer_count < kMinCachedLayerCount || layer_count_ >= kMaxTotalLayerCount) return;
  entries_.emplace(id, Entry{chunk});
  layer_count_ += layer_count;
}

void ChunkCache::erase_chunk(Transaction& transaction, InodeId inode_id, ChunkIndex index) {
  evict_chunk({inode_id, index});
  transaction.erase(make_key(FileKey::kChunk, inode_id, index));
}

void ChunkCache::flush(Transaction& transaction) {
  for (const ChunkId& id : dirty_ids_) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || !std::exchange(entry->second.is_dirty, false)) continue;
    transaction.put(make_key(FileKey::kChunk, id.first, id.second), encode(entry->second.chunk));
  }
  dirty_ids_.clear();
  // The lowest inodes are the oldest, and the least likely to be written again.
  while (layer_count_ >= kMaxTotalLayerCount) evict_chunk(entries_.begin()->first);
}

}  // namespace ridge
