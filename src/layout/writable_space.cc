#include "layout/writable_space.h"

#include <algorithm>

namespace ridge {

uint64_t count_placeable_bytes(const BytesByDomain& available_bytes, const FileLayout& layout) {
  return count_placeable_bytes(available_bytes, get_required_domain_count(layout));
}

uint64_t count_placeable_bytes(const BytesByDomain& available_bytes, uint32_t domain_count) {
  std::vector<uint64_t> sizes;
  uint64_t remaining_bytes = 0;
  for (const auto& [domain_id, size] : available_bytes) {
    sizes.push_back(size);
    remaining_bytes += size;
  }
  std::ranges::sort(sizes, std::greater());
  const size_t width = std::min<size_t>(sizes.size(), domain_count);
  // No domain takes more than one of `width` shares. So the domains after the `index` largest ones must take
  // the other shares.
  uint64_t placeable_bytes = remaining_bytes;
  for (size_t index = 1; index < width; ++index) {
    remaining_bytes -= sizes[index - 1];
    placeable_bytes = std::min(placeable_bytes, remaining_bytes / (width - index) * width);
  }
  return placeable_bytes;
}

uint64_t get_logical_bytes(const FileLayout& layout, uint64_t stored_bytes) {
  const uint64_t stored_chunk_bytes = kChunkSize + get_redundancy_bytes(layout, kChunkSize);
  return stored_bytes / stored_chunk_bytes * kChunkSize +
         stored_bytes % stored_chunk_bytes * kChunkSize / stored_chunk_bytes;
}

}  // namespace ridge
