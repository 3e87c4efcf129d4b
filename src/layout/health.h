#pragma once

// Which bytes of a chunk are readable, and how many server losses they survive.

#include <vector>

#include "layout/chunk.h"
#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

struct ChunkHealth {
  // The number of failure domains whose loss the readable bytes survive now. Zero if any are unreadable.
  uint32_t fault_tolerance = 0;
  RangeList lost_ranges;         // No source remains, unless a failed target returns.
  RangeList unavailable_ranges;  // Not lost, but every source needs a target that is down.
  std::vector<MirrorId>
      degraded_mirror_ids;  // They have a blob that is missing or on a target that is not up.
};

// `chunk` is normalized. The ranges of the result are relative to the chunk. So are `ranges`, the bytes that
// count for all but `degraded_mirror_ids`.
ChunkHealth assess_chunk(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                         const RangeList& ranges = {{0, kChunkSize}});

// Returns ChunkHealth::fault_tolerance, or the nominal one of the chunk's current copies if that is lower.
uint32_t get_fault_tolerance(const Chunk& chunk, const ClusterMap& map);

// True if assess_chunk() would give a fault tolerance above zero with all targets that are down back up.
bool survives_domain_loss(const Chunk& chunk, const ClusterMap& map);

// A layer, and the index of a data unit in it. A null layer stands for zeros.
using SourceUnit = std::pair<const Layer*, uint32_t>;
// The unit of each copy that holds some bytes.
using SourceUnits = absl::InlinedVector<SourceUnit, 2>;

// Returns the distinct sources of the chunk's current data. They point into `chunk`.
std::vector<SourceUnits> list_source_units(const Chunk& chunk);
// Returns how many more domains must fail to make the bytes with these sources unavailable.
uint32_t count_fatal_losses(const SourceUnits& sources, const ClusterMap& map);

// Returns the fault tolerance of the in-sync mirrors on healthy servers. A file reports the minimum of this
// and the fault tolerance of its chunks.
uint32_t get_nominal_fault_tolerance(const FileLayout& layout);

// True if the blob is missing or on a failed target.
bool is_blob_lost(const BlobRef& blob, const ClusterMap& map);
// True if the blob is not missing and its target is up or down.
bool is_blob_intact(const BlobRef& blob, const ClusterMap& map);
// True if the blob is not missing and its target is up.
bool is_blob_available(const BlobRef& blob, const ClusterMap& map);

// Returns the offsets of `chunk` whose current bytes have no source outside lost blobs.
RangeList find_lost_ranges(const Chunk& chunk, const ClusterMap& map);

}  // namespace ridge
