#include "runtime/real/huge_page_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "runtime/file_system.h"

namespace ridge {
namespace {

// The buffers add up to about twice the capacity, so some come from the heap.
TEST(HugePagePoolTest, BuffersAreAlignedAndKeepTheirContents) {
  const auto pool = std::make_shared<HugePagePool>();
  std::mt19937 random(1);
  std::vector<Buffer> buffers(120);
  for (int step = 0; step < 500; ++step) {
    const size_t index = random() % buffers.size();
    const char value = static_cast<char>(index + 1);
    Buffer& buffer = buffers[index];
    ASSERT_TRUE(buffer.share().view() == std::string(buffer.size(), value));
    buffer = pool->allocate_buffer(random() % (2 * kMiB));
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kDiskBlockSize, 0);
    std::ranges::fill(buffer.span(), value);
    pool->release_unused_pages();
  }
  EXPECT_LE(pool->get_resident_size(), HugePagePool::kCapacity);
}

TEST(HugePagePoolTest, ReusesFreedRangesAndReleasesUnusedPages) {
  const auto pool = std::make_shared<HugePagePool>();
  EXPECT_EQ(pool->get_resident_size(), 0);
  for (int step = 0; step < 100; ++step) pool->allocate_buffer(5 * kMiB);
  pool->release_unused_pages();
  EXPECT_EQ(pool->get_resident_size(), 6 * kMiB);
  pool->release_unused_pages();
  EXPECT_EQ(pool->get_resident_size(), HugePagePool::kHugePageSize);
}

TEST(HugePagePoolTest, BufferOutlivesThePoolHandle) {
  const Buffer buffer = std::make_shared<HugePagePool>()->allocate_buffer(3);
  std::ranges::fill(buffer.span(), 'x');
  EXPECT_EQ(buffer.share().view(), "xxx");
}

}  // namespace
}  // namespace ridge
