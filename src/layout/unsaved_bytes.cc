#include "layout/unsaved_bytes.h"

#include "layout/health.h"

namespace ridge {

bool blocks_maintenance(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                        bool needs_redundancy) {
  const auto needs_replacement = [&](const BlobRef& blob) {
    return blob != kUnsavedBlob &&
           (!is_blob_available(blob, map) || map.find_target(blob.target_id)->is_draining);
  };
  if (has_blob(chunk, needs_replacement)) return true;
  if (!needs_redundancy || !has_redundancy(layout)) return false;
  const RangeList saved_ranges = subtract_ranges({{0, kChunkSize}}, find_lost_ranges(chunk, map));
  return assess_chunk(layout, chunk, map, saved_ranges).fault_tolerance == 0;
}

}  // namespace ridge
