#include "client/extent_buffer.h"

#include <gtest/gtest.h>

#include <random>

#include "base/units.h"

namespace ridge {
namespace {

TEST(ExtentBuffer, MatchesByteArrayModel) {
  constexpr size_t kSize = 100'000;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    std::mt19937_64 random(seed);
    ExtentBuffer buffer;
    std::string model(kSize, '\0');
    RangeList model_ranges;
    uint64_t end_offset = 0;
    for (int step = 0; step < 60; ++step) {
      const uint64_t offset = random() % 2 == 0 ? end_offset % kSize : random() % kSize;
      const uint64_t max_size = random() % 8 == 0 ? 40'000 : 500;
      std::string data(1 + random() % std::min(max_size, kSize - offset), '\0');
      for (char& byte : data) byte = static_cast<char>(1 + random() % 255);
      end_offset = offset + data.size();
      model.replace(offset, data.size(), data);
      model_ranges = unite_ranges(model_ranges, {{offset, end_offset}});
      buffer.write(offset, Bytes::copy_from(data));
    }
    ASSERT_EQ(buffer.get_ranges(), model_ranges) << "seed " << seed;
    EXPECT_EQ(buffer.get_byte_count(), count_bytes(model_ranges));
    EXPECT_EQ(buffer.get_end_offset(), model_ranges.back().end);
    EXPECT_GE(buffer.get_memory_bytes(), buffer.get_byte_count());

    const ByteRange range{random() % (kSize / 2), kSize / 2 + random() % (kSize / 2)};
    std::vector<BufferedExtent> extents;
    buffer.collect_extents(range, extents);
    EXPECT_TRUE(overlay_extents(range, {}, extents).to_string() == model.substr(range.begin, range.size()));
    std::erase(model, '\0');
    EXPECT_TRUE(buffer.get_packed_data().to_string() == model);
  }
}

TEST(ExtentBuffer, MergesSmallSequentialWrites) {
  ExtentBuffer buffer;
  const Bytes record = Bytes::copy_from(std::string(100, 'x'));
  for (uint64_t offset = 0; offset < 8 * kMiB; offset += record.size()) buffer.write(offset, record);
  EXPECT_LT(buffer.get_extent_count(), 64);
  EXPECT_LT(buffer.get_memory_bytes(), 9 * kMiB);
}

TEST(ExtentBuffer, CollectedExtentsSurviveOverwrite) {
  ExtentBuffer buffer;
  buffer.write(0, Bytes::copy_from("old"));
  std::vector<BufferedExtent> extents;
  buffer.collect_extents({0, 3}, extents);
  buffer.write(0, Bytes::copy_from("new"));
  EXPECT_EQ(overlay_extents({0, 3}, {}, extents).to_string(), "old");
}

}  // namespace
}  // namespace ridge
