#include "layout/earlier_contents.h"

#include <algorithm>

#include "layout/layer_ranges.h"

namespace ridge {
namespace {

// True if `copy` has the same bytes as `layer`, possibly below newer layers.
bool has_same_bytes(const ChunkCopy& copy, const Layer& layer) {
  return std::ranges::any_of(copy.layers, [&](const Layer& other) {
    return other.generation == layer.generation && subtract_ranges(layer.ranges, other.ranges).empty();
  });
}

std::vector<BlobId> list_present_blobs(const Chunk& chunk) {
  const ChunkCopy& current_copy = get_current_copy(chunk);
  const auto is_present = [&](const Layer& layer) {
    return std::ranges::any_of(chunk.copies,
                               [&](const ChunkCopy& copy) {
                                 return copy.generation == chunk.generation && has_same_bytes(copy, layer);
                               }) ||
           (subtract_ranges(layer.ranges, current_copy.data_ranges).empty() &&
            intersect_ranges(layer.ranges, get_ranges_changed_since(current_copy, layer.generation)).empty());
  };
  std::vector<BlobId> blob_ids;
  for (const ChunkCopy& copy : chunk.copies) {
    for (const Layer& layer : copy.layers) {
      if (copy.generation != chunk.generation && !is_present(layer)) continue;
      visit_layer_blobs(layer,
                        [&](const BlobRef& blob, uint64_t /*size*/) { blob_ids.push_back(blob.blob_id); });
    }
  }
  std::ranges::sort(blob_ids);
  return blob_ids;
}

}  // namespace

std::vector<BlobId> redact_earlier_contents(Chunk& chunk) {
  std::vector<BlobId> blob_ids = list_present_blobs(chunk);
  visit_layers(chunk, [&](Layer& layer) {
    visit_layer_blobs(layer, [&](BlobRef& blob, uint64_t /*size*/) {
      if (std::ranges::binary_search(blob_ids, blob.blob_id)) return;
      blob.checksum = 0;
      if (layer.parity) layer.parity->unit_set_id = 0;
    });
  });
  return blob_ids;
}

}  // namespace ridge
