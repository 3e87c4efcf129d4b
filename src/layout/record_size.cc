#include "layout/record_size.h"

namespace ridge {

uint64_t estimate_copy_list_size(std::span<const ChunkCopy> copies) {
  constexpr uint64_t kRangeBytes = 12;
  constexpr uint64_t kBlobBytes = 28;
  constexpr uint64_t kLayerBytes = 40;
  uint64_t size_bytes = 0;
  for (const ChunkCopy& copy : copies) {
    size_bytes += kRangeBytes * copy.data_ranges.size();
    for (const Layer& layer : copy.layers)
      size_bytes += kLayerBytes + kRangeBytes * layer.ranges.size() + kBlobBytes * get_stripe_width(layer);
  }
  return size_bytes;
}

uint64_t estimate_record_size(const Chunk& chunk) {
  return estimate_copy_list_size(chunk.copies) + estimate_copy_list_size(chunk.retained_copies) +
         estimate_copy_list_size(chunk.candidate_copies);
}

}  // namespace ridge
