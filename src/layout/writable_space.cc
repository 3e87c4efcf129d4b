#include "layout/writable_space.h"

#include <algorithm>

#include "layout/pools.h"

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

std::vector<SpaceLimit> list_space_limits(const BytesByPool& available_bytes, const FileLayout& layout) {
  std::vector<SpaceLimit> limits;
  bool uses_other_pools = false;
  for (const PoolId pool_id : list_synchronized_pools(layout)) {
    const auto entry = available_bytes.find(pool_id);
    if (entry == available_bytes.end()) {
      uses_other_pools = true;
      continue;
    }
    FileLayout mirrors = select_pool_mirrors(layout, pool_id);
    const uint32_t required_count = get_required_domain_count(mirrors);
    uint64_t placeable_bytes = count_placeable_bytes(entry->second, required_count);
    if (entry->second.size() < required_count && available_bytes.size() > 1) {
      uses_other_pools = true;
      placeable_bytes = placeable_bytes / entry->second.size() * required_count;
    }
    limits.push_back({pool_id, std::move(mirrors), placeable_bytes});
  }
  if (!uses_other_pools) return limits;
  BytesByDomain total_bytes;
  for (const auto& [pool_id, domain_bytes] : available_bytes) {
    for (const auto& [domain_id, byte_count] : domain_bytes) total_bytes[domain_id] += byte_count;
  }
  limits.push_back({std::nullopt, layout, count_placeable_bytes(total_bytes, layout)});
  return limits;
}

WritableSpace count_writable_space(const BytesByPool& available_bytes, const FileLayout& layout) {
  const auto get_stored_chunk_bytes = [](const FileLayout& mirrors) {
    return static_cast<double>(kChunkSize + get_redundancy_bytes(mirrors, kChunkSize));
  };
  WritableSpace space{UINT64_MAX};
  for (const auto& [pool_id, mirrors, placeable_bytes] : list_space_limits(available_bytes, layout)) {
    const uint64_t logical_bytes = get_logical_bytes(mirrors, placeable_bytes);
    if (logical_bytes >= space.logical_bytes) continue;
    const double pool_share = get_stored_chunk_bytes(mirrors) / get_stored_chunk_bytes(layout);
    space = {logical_bytes, static_cast<uint64_t>(static_cast<double>(placeable_bytes) / pool_share)};
  }
  return space;
}

}  // namespace ridge
