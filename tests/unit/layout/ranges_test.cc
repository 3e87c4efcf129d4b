#include "layout/ranges.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <bit>

namespace ridge {
namespace {

// The model of a range list is a bit mask.
RangeList to_ranges(uint64_t mask) {
  RangeList ranges;
  for (uint64_t bit = 0; bit < 64; ++bit) {
    if ((mask >> bit & 1) != 0) append_range(ranges, {bit, bit + 1});
  }
  return ranges;
}

RC_GTEST_PROP(Ranges, SetOperationsMatchBitMasks, (uint64_t left, uint64_t right)) {
  RC_ASSERT(is_valid_range_list(to_ranges(left)));
  RC_ASSERT(count_bytes(to_ranges(left)) == static_cast<uint64_t>(std::popcount(left)));
  RC_ASSERT(unite_ranges(to_ranges(left), to_ranges(right)) == to_ranges(left | right));
  RC_ASSERT(intersect_ranges(to_ranges(left), to_ranges(right)) == to_ranges(left & right));
  RC_ASSERT(subtract_ranges(to_ranges(left), to_ranges(right)) == to_ranges(left & ~right));
}

RC_GTEST_PROP(Ranges, UnpackingInvertsPacking, (uint64_t ranges, uint64_t subset)) {
  RangeList unpacked;
  for (const ByteRange range : pack_ranges(to_ranges(ranges), to_ranges(subset))) {
    unpacked = unite_ranges(unpacked, unpack_range(to_ranges(ranges), range));
  }
  RC_ASSERT(unpacked == to_ranges(ranges & subset));
}

TEST(Ranges, FillsOnlyShortGaps) {
  EXPECT_EQ(fill_gaps({{0, 1}, {3, 4}, {7, 8}}, 3), (RangeList{{0, 4}, {7, 8}}));
}

}  // namespace
}  // namespace ridge
