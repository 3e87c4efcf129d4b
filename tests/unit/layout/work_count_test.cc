#include <gtest/gtest.h>

#include "base/simulation_hooks.h"
#include "fake_file.h"
#include "layout/resync_plan.h"

namespace ridge {
namespace {

uint64_t& get_work_count() {
  static uint64_t work_count = 0;
  return work_count;
}

// Returns the range operations for the flags of a strided chunk whose `copy_count` copies are all missing.
uint64_t measure_flag_derivation(uint32_t copy_count) {
  RangeList ranges;
  for (uint64_t offset = 0; offset < kChunkSize; offset += 8 * kKiB) ranges.push_back({offset, offset + 1});
  Chunk chunk{.generation = 1};
  for (uint32_t number = 1; number <= copy_count; ++number) {
    Layer layer = make_layer_shape(chunk.generation, ranges, {});
    layer.units = {BlobRef{.target_id = TargetId{number}, .blob_id = BlobId{number}, .is_missing = true}};
    chunk.copies.push_back({MirrorId{number}, chunk.generation, ranges, {layer}});
  }
  get_work_count() = 0;
  EXPECT_TRUE(derive_chunk_flags(make_file_layout({}), chunk, make_test_map(copy_count)).is_lost);
  return get_work_count();
}

TEST(WorkCount, FlagsOfALostChunkAreLinearInItsCopies) {
  EXPECT_LT(measure_flag_derivation(8), 3 * measure_flag_derivation(4));
}

}  // namespace

void count_work() { ++get_work_count(); }

}  // namespace ridge
