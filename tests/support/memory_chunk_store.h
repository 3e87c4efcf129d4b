#pragma once

#include <map>

#include "base/assertion.h"
#include "layout/editor.h"

namespace ridge {

struct MemoryChunkStore : ChunkStore {
  std::optional<Chunk> load_chunk(ChunkIndex index) override {
    return chunks.contains(index) ? std::optional(chunks.at(index)) : std::nullopt;
  }

  std::vector<Chunk> scan_chunks(ChunkIndex first_index, ChunkIndex end_index, size_t limit) override {
    std::vector<Chunk> result;
    for (auto entry = chunks.lower_bound(first_index);
         entry != chunks.end() && entry->first < end_index && result.size() < limit; ++entry) {
      result.push_back(entry->second);
    }
    return result;
  }

  void replace_chunk(const Chunk* old_chunk, const Chunk* new_chunk) override {
    const ChunkIndex index = (old_chunk != nullptr ? old_chunk : new_chunk)->index;
    RIDGE_ASSERT(old_chunk == nullptr ? !chunks.contains(index) : chunks.at(index) == *old_chunk);
    if (new_chunk == nullptr)
      chunks.erase(index);
    else
      chunks[index] = *new_chunk;
  }

  std::map<ChunkIndex, Chunk> chunks;
};

}  // namespace ridge
