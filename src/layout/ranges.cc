#include "layout/ranges.h"

#include <fmt/format.h>

#include <cstring>
#include <iterator>

#include "base/simulation_hooks.h"
#include "base/units.h"

namespace ridge {
namespace {

constexpr size_t kHoleGranularity = 64 * kKiB;

bool is_all_zeros(std::string_view bytes) {
  return bytes.front() == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

}  // namespace

bool is_valid_range_list(const RangeList& ranges) {
  return std::ranges::none_of(ranges, &ByteRange::empty) &&
         std::ranges::adjacent_find(
             ranges, [](ByteRange left, ByteRange right) { return left.end >= right.begin; }) == ranges.end();
}

uint64_t count_bytes(const RangeList& ranges) {
  uint64_t byte_count = 0;
  for (const ByteRange range : ranges) byte_count += range.size();
  return byte_count;
}

void append_range(RangeList& ranges, ByteRange range) {
  RIDGE_COUNT_WORK();
  if (range.empty()) return;
  if (!ranges.empty() && range.begin <= ranges.back().end)
    ranges.back().end = std::max(ranges.back().end, range.end);
  else
    ranges.push_back(range);
}

RangeList unite_ranges(const RangeList& left, const RangeList& right) {
  RangeList result;
  const auto* next_right = right.begin();
  for (const ByteRange range : left) {
    while (next_right != right.end() && next_right->begin < range.begin) append_range(result, *next_right++);
    append_range(result, range);
  }
  while (next_right != right.end()) append_range(result, *next_right++);
  return result;
}

RangeList intersect_ranges(const RangeList& left, const RangeList& right) {
  RangeList result;
  for (const auto *first = left.begin(), *second = right.begin();
       first != left.end() && second != right.end();) {
    append_range(result, intersect_range(*first, *second));
    ++(first->end < second->end ? first : second);
  }
  return result;
}

RangeList subtract_ranges(const RangeList& left, const RangeList& right) {
  RangeList result;
  const auto* removed = right.begin();
  for (ByteRange range : left) {
    for (; removed != right.end() && removed->begin < range.end; ++removed) {
      append_range(result, {range.begin, removed->begin});
      range.begin = std::max(range.begin, removed->end);
      if (removed->end > range.end) break;
    }
    append_range(result, range);
  }
  return result;
}

RangeList fill_gaps(const RangeList& ranges, uint64_t min_gap_size) {
  RangeList result;
  for (const ByteRange range : ranges) {
    if (!result.empty() && range.begin - result.back().end < min_gap_size)
      result.back().end = range.end;
    else
      result.push_back(range);
  }
  return result;
}

RangeList pack_ranges(const RangeList& ranges, const RangeList& subset) {
  RangeList result;
  const auto* container = ranges.begin();
  uint64_t packed_offset = 0;
  for (const ByteRange range : intersect_ranges(ranges, subset)) {
    for (; container->end < range.end; ++container) packed_offset += container->size();
    const uint64_t begin = packed_offset + range.begin - container->begin;
    append_range(result, {begin, begin + range.size()});
  }
  return result;
}

RangeList unpack_range(const RangeList& ranges, ByteRange packed_range) {
  RangeList result;
  uint64_t packed_offset = 0;
  for (const ByteRange range : ranges) {
    const ByteRange overlap = intersect_range(packed_range, {packed_offset, packed_offset + range.size()});
    const uint64_t begin = range.begin + overlap.begin - packed_offset;
    append_range(result, {begin, begin + overlap.size()});
    packed_offset += range.size();
  }
  return result;
}

RangeList find_nonzero_ranges(const ByteChain& data) {
  RangeList ranges;
  uint64_t offset = 0;
  for (const Bytes& slice : data.get_slices()) {
    for (size_t index = 0; index < slice.size(); index += kHoleGranularity) {
      const std::string_view block = slice.view().substr(index, kHoleGranularity);
      if (!is_all_zeros(block)) append_range(ranges, {offset, offset + block.size()});
      offset += block.size();
    }
  }
  return ranges;
}

std::string format_ranges(const RangeList& ranges) {
  constexpr size_t kMaxPrintedCount = 4;
  std::string text;
  for (size_t index = 0; index < std::min(ranges.size(), kMaxPrintedCount); ++index) {
    text += fmt::format("{}[{}, {})", index == 0 ? "" : ", ", ranges[index].begin, ranges[index].end);
  }
  if (ranges.size() > kMaxPrintedCount) text += fmt::format(" and {} more", ranges.size() - kMaxPrintedCount);
  return text;
}

}  // namespace ridge
