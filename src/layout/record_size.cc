#include "layout/record_size.h"

namespace ridge {
namespace {

constexpr uint64_t kRangeBytes = 12;

}  // namespace

uint64_t estimate_copy_list_size(std::span<const ChunkCopy> copies) {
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

uint64_t estimate_uncopied_hole_size(const Chunk& chunk) {
  const size_t range_count = get_current_copy(chunk).data_ranges.size();
  uint64_t size_bytes = 0;
  for (const ChunkCopy& copy : chunk.copies) {
    if (copy.generation < chunk.generation)
      size_bytes += kRangeBytes * (range_count - std::min(range_count, copy.data_ranges.size()));
  }
  return size_bytes;
}

}  // namespace ridge
