#include "client/extent_buffer.h"

#include <algorithm>
#include <cstring>

#include "base/allocation_failure.h"
#include "base/units.h"

namespace ridge {
namespace {

// Below this size, a copy costs less than carrying a separate slice through checksums and system calls.
constexpr size_t kMinReferencedSliceBytes = 16 * kKiB;
constexpr uint64_t kMaxArenaBytes = 256 * kKiB;
constexpr uint64_t kExtentOverheadBytes = 64;

template <typename Iterator>
uint64_t get_extent_end(Iterator extent) {
  return extent->first + extent->second.size();
}

// Returns the first extent that ends after `offset`.
template <typename Map>
auto find_first_overlap(Map& extents, uint64_t offset) {
  auto extent = extents.upper_bound(offset);
  if (extent != extents.begin() && get_extent_end(std::prev(extent)) > offset) --extent;
  return extent;
}

}  // namespace

void ExtentBuffer::write(uint64_t offset, const ByteChain& data) {
  erase_range({offset, offset + data.size()});
  for (const Bytes& slice : data.get_slices()) {
    // Without memory for an arena, a small slice is kept by reference too.
    if (slice.size() >= kMinReferencedSliceBytes ||
        !try_allocation([&] { insert_copy(offset, slice.view()); })) {
      extents_.emplace(offset, slice);
      memory_bytes_ += slice.size() + kExtentOverheadBytes;
    }
    offset += slice.size();
  }
  byte_count_ += data.size();
}

void ExtentBuffer::erase_range(ByteRange range) {
  if (range.empty()) return;
  auto extent = find_first_overlap(extents_, range.begin);
  while (extent != extents_.end() && extent->first < range.end) {
    const ByteRange old_range{extent->first, get_extent_end(extent)};
    const Bytes old_bytes = extent->second;
    byte_count_ -= intersect_range(old_range, range).size();
    if (old_range.begin < range.begin) {
      extent->second = old_bytes.slice(0, range.begin - old_range.begin);
      ++extent;
    } else {
      extent = extents_.erase(extent);
    }
    if (old_range.end > range.end) {
      extents_.emplace(range.end, old_bytes.slice(range.end - old_range.begin, old_range.end - range.end));
      memory_bytes_ += kExtentOverheadBytes;
      return;
    }
  }
}

void ExtentBuffer::insert_copy(uint64_t offset, std::string_view bytes) {
  if (arena_.size() - arena_used_bytes_ < bytes.size()) {
    arena_ = Buffer(std::max<uint64_t>(bytes.size(), std::min(memory_bytes_, kMaxArenaBytes)));
    arena_used_bytes_ = 0;
    memory_bytes_ += arena_.size();
  }
  const size_t position = std::exchange(arena_used_bytes_, arena_used_bytes_ + bytes.size());
  std::memcpy(arena_.data() + position, bytes.data(), bytes.size());

  const auto next = extents_.lower_bound(offset);
  if (position > 0 && next != extents_.begin() && get_extent_end(std::prev(next)) == offset) {
    Bytes& previous = std::prev(next)->second;
    if (previous.data() + previous.size() == arena_.data() + position) {
      previous = arena_.share(position - previous.size(), previous.size() + bytes.size());
      return;
    }
  }
  extents_.emplace_hint(next, offset, arena_.share(position, bytes.size()));
  memory_bytes_ += kExtentOverheadBytes;
}

RangeList ExtentBuffer::get_ranges() const {
  RangeList ranges;
  for (const auto& [offset, bytes] : extents_) append_range(ranges, {offset, offset + bytes.size()});
  return ranges;
}

ByteChain ExtentBuffer::get_packed_data() const {
  ByteChain data;
  for (const auto& [offset, bytes] : extents_) data.append(bytes);
  return data;
}

void ExtentBuffer::collect_extents(ByteRange range, std::vector<BufferedExtent>& output) const {
  if (range.empty()) return;
  for (auto extent = find_first_overlap(extents_, range.begin);
       extent != extents_.end() && extent->first < range.end; ++extent) {
    const ByteRange overlap = intersect_range({extent->first, get_extent_end(extent)}, range);
    output.push_back({overlap.begin, extent->second.slice(overlap.begin - extent->first, overlap.size())});
  }
}

uint64_t ExtentBuffer::get_end_offset() const {
  return extents_.empty() ? 0 : get_extent_end(std::prev(extents_.end()));
}

ByteChain overlay_extents(ByteRange range, ByteChain base, const std::vector<BufferedExtent>& extents) {
  base.append_zeros(range.size() - base.size());
  if (extents.empty()) return base;
  const Buffer buffer(range.size());
  base.copy_to(buffer.data());
  for (const BufferedExtent& extent : extents) {
    extent.bytes.view().copy(buffer.data() + (extent.offset - range.begin), extent.bytes.size());
  }
  return buffer.share();
}

}  // namespace ridge
