#pragma once

#include <map>
#include <vector>

#include "layout/file_layout.h"

namespace ridge {

// One version of a file's layout, with some of its chunks. Chunks are only ever added, and never move.
class LayoutView {
 public:
  explicit LayoutView(FileLayout layout);

  // `chunks` are all the stored chunks with an index in [first_index, end_index).
  void add_chunks(ChunkIndex first_index, ChunkIndex end_index, std::vector<Chunk> chunks);

  const FileLayout& get_layout() const { return layout_; }
  size_t get_entry_count() const { return chunks_.size() + known_ranges_.size(); }
  // Returns the longest prefix of `range` whose chunks are known.
  ByteRange get_known_prefix(ByteRange range) const;
  // Returns the same, without the part that is past the end of the file.
  ByteRange get_readable_prefix(ByteRange range) const;
  // Returns null for a hole or an unknown chunk.
  const Chunk* find_chunk(ChunkIndex index) const;
  // Returns the stored chunks that overlap `range`, in order.
  std::vector<const Chunk*> find_chunks(ByteRange range) const;

 private:
  FileLayout layout_;
  RangeList known_ranges_;
  std::map<ChunkIndex, Chunk> chunks_;
};

// Returns the part of the file's `range` that lies in the chunk, relative to the chunk.
ByteRange get_range_in_chunk(ByteRange range, ChunkIndex index);

}  // namespace ridge
