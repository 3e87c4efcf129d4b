#pragma once

// Which blobs hold which bytes. Readers, repair and the health rules all use these definitions.

#include <vector>

#include "layout/chunk.h"

namespace ridge {

// Consecutive bytes of a chunk that are consecutive in one data unit, or zeros if `layer` is null.
struct Extent {
  ByteRange range;
  const Layer* layer = nullptr;
  uint32_t unit_index = 0;
  uint32_t unit_offset = 0;
};

// Returns extents that cover `ranges` exactly, in order. They point into `copy`.
std::vector<Extent> resolve_extents(const ChunkCopy& copy, const RangeList& ranges);

// Bytes of a chunk, and every copy that holds exactly their current contents.
struct SourceGroup {
  RangeList ranges;
  std::vector<const ChunkCopy*> copies;  // The current ones first.
};

// Groups the offsets in `ranges` that hold data; the others are zeros. A stale copy is a source of the bytes
// that have not changed since its generation, and of no others. The result points into `chunk`.
std::vector<SourceGroup> group_by_sources(const Chunk& chunk, const RangeList& ranges);

// Returns a chunk whose current contents on `layer.ranges` are the bytes of `layer`, with every copy in
// `chunk` that can supply them. Reading it rebuilds a unit of any layer, even one under patches.
Chunk isolate_layer(const Chunk& chunk, const Layer& layer);

struct UnitLocation {
  MirrorId mirror_id{};
  const Layer* layer = nullptr;
  size_t unit_index = 0;
};

// Returns the uses of the blob, which point into `chunk`. After a restore they differ in their generation,
// and so in their sources.
std::vector<UnitLocation> locate_blob(const Chunk& chunk, BlobId blob_id);

}  // namespace ridge
