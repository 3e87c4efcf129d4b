// Chunks with as many ranges as the shard accepts.

#include <gtest/gtest.h>

#include "base/codec.h"
#include "layout/layer_ranges.h"
#include "layout/record_size.h"
#include "unit/layout/fake_file.h"

namespace ridge {
namespace {

constexpr uint64_t kStride = 1024;

// Adds a layer of kMaxLayerRangeCount ranges to both mirrors.
Status write_strided_layer(FakeFile& file, ChunkIndex index, uint64_t first_offset) {
  RangeList ranges;
  for (uint64_t offset = first_offset; ranges.size() < kMaxLayerRangeCount; offset += kStride)
    ranges.push_back({offset, offset + 1});
  const auto make_layer = [&](uint32_t target_id) {
    Layer layer = make_layer_shape(0, ranges, {});
    layer.units = {{TargetId{target_id}, BlobId{2 * file.layout.data_generation + target_id}}};
    return layer;
  };
  return file.edit().apply_write(
      {.chunks = {{.index = index, .layer = make_layer(1), .extra_layers = {make_layer(2)}}}});
}

TEST(StridedChunk, VisibleRangesMatchLayerByLayerSubtraction) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw_ranges = [&] {
    RangeList ranges;
    for (uint64_t offset = random() % 50; offset < 100; offset += 1 + random() % 20)
      append_range(ranges, {offset, offset + 1 + random() % 10});
    return ranges;
  };
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::vector<Layer> layers(random() % 8);
    for (Layer& layer : layers) layer.ranges = draw_ranges();
    const RangeList ranges = draw_ranges();
    const std::vector<RangeList> visible_ranges = list_visible_ranges(layers, ranges);
    RangeList remaining_ranges = ranges;
    for (size_t index = layers.size(); index-- > 0;) {
      ASSERT_EQ(visible_ranges[index], intersect_ranges(remaining_ranges, layers[index].ranges));
      remaining_ranges = subtract_ranges(remaining_ranges, layers[index].ranges);
    }
    ASSERT_EQ(subtract_ranges(ranges, unite_layer_ranges(layers)), remaining_ranges);
  }
}

// The copies have the 7 MiB that format version 3 allowed.
TEST(StridedChunk, SnapshotsKeepTheRecordWithinTheValueLimit) {
  FakeDisks disks(2, 1);
  FakeFile file(disks, {.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate});
  for (uint64_t index = 0; index < 36; ++index)
    ASSERT_TRUE(write_strided_layer(file, 0, 2 * kMiB + 2 * index));
  file.edit().set_sync_mode(SyncMode::kDelayed);
  ASSERT_TRUE(file.edit().truncate(file.layout.size - 2));
  file.is_resync_running = true;
  ASSERT_TRUE(file.edit().truncate(file.layout.size - 2));
  EXPECT_LT(encode(file.store.chunks.at(0)).size(), 15 * kMiB);
  EXPECT_TRUE(file.layout.retained_snapshot);
  EXPECT_FALSE(file.layout.candidate_snapshot);
  EXPECT_TRUE(check_layout_invariants(file.layout, std::array{file.store.chunks.at(0)}, disks.map));
}

TEST(StridedChunk, SweepStepIsBoundedByBytes) {
  constexpr size_t kChunkCount = 32;
  FakeDisks disks(2, 1);
  FakeFile file(disks, {.data_mirror_count = 2, .sync_mode = SyncMode::kImmediate});
  for (ChunkIndex index = 0; index < kChunkCount; ++index) ASSERT_TRUE(write_strided_layer(file, index, 0));
  const size_t step_chunk_count =
      divide_rounding_up(kStepRecordBytes, estimate_record_size(file.store.chunks.at(0)));
  ASSERT_TRUE(file.edit().truncate(0));
  EXPECT_EQ(file.store.chunks.size(), kChunkCount - step_chunk_count);
  size_t step_count = 2;
  while (!file.edit().run_sweeps(kChunkCount)) ++step_count;
  EXPECT_GE(step_count, kChunkCount / step_chunk_count);
  EXPECT_TRUE(file.store.chunks.empty());
}

}  // namespace
}  // namespace ridge
