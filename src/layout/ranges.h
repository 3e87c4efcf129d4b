#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace ridge {

// The half-open interval [begin, end).
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t size() const { return end - begin; }
  bool empty() const { return begin >= end; }
  bool operator==(const ByteRange&) const = default;
};

inline ByteRange intersect_range(ByteRange left, ByteRange right) {
  const uint64_t begin = std::max(left.begin, right.begin);
  return {begin, std::max(begin, std::min(left.end, right.end))};
}

// A set of offsets: sorted, non-empty ranges with a gap between any two.
using RangeList = absl::InlinedVector<ByteRange, 1>;

bool is_valid_range_list(const RangeList& ranges);
uint64_t count_bytes(const RangeList& ranges);
// Adds a range that begins at or after the beginning of the last one.
void append_range(RangeList& ranges, ByteRange range);

RangeList unite_ranges(const RangeList& left, const RangeList& right);
RangeList intersect_ranges(const RangeList& left, const RangeList& right);
RangeList subtract_ranges(const RangeList& left, const RangeList& right);
// Returns `ranges` with the gaps shorter than `min_gap_size` filled.
RangeList fill_gaps(const RangeList& ranges, uint64_t min_gap_size);

// "Packing" concatenates the bytes of `ranges`. These two convert between offsets and packed offsets.
// Returns the packed positions of the offsets in `subset` that are also in `ranges`.
RangeList pack_ranges(const RangeList& ranges, const RangeList& subset);
// Returns the offsets at the positions `packed_range`.
RangeList unpack_range(const RangeList& ranges, ByteRange packed_range);

// Returns the ranges of `data` that remain without its blocks of zeros.
RangeList find_nonzero_ranges(const ByteChain& data);
// Returns text such as "[0, 4096), [8192, 9000)", shortened if there are many ranges.
std::string format_ranges(const RangeList& ranges);

}  // namespace ridge
