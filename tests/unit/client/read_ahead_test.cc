#include "client/read_ahead.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

constexpr uint64_t kCacheBytes = 64 * kMiB;
constexpr uint64_t kBudgetBytes = 128 * kMiB;
constexpr uint64_t kReadCount = 2000;
constexpr uint64_t kReadSize = 4 * kKiB;

struct ReadAheadTest {
  Task<> load_range(ByteRange range) {
    loaded_ranges = unite_ranges(loaded_ranges, {range});
    co_return;
  }

  Task<> run_reads(uint64_t file_size, std::function<uint64_t(uint64_t)> get_offset) {
    Semaphore budget(kBudgetBytes);
    ReadAhead read_ahead(budget, kCacheBytes, std::bind_front(&ReadAheadTest::load_range, this));
    for (uint64_t index = 0; index < kReadCount; ++index) {
      const uint64_t offset = get_offset(index);
      const ByteRange range{offset, offset + kReadSize};
      miss_count += subtract_ranges({range}, loaded_ranges).empty() ? 0 : 1;
      read_ahead.record_read(range, file_size);
    }
    EXPECT_TRUE(loaded_ranges.empty() || loaded_ranges.back().end <= file_size);
    co_await sleep_for(1min);
    EXPECT_EQ(budget.get_available_count(), kBudgetBytes);
  }

  RangeList loaded_ranges;
  uint64_t miss_count = 0;
};

SIMULATION_TEST_F(ReadAheadTest, FollowsInterleavedStreamsInBothDirections) {
  co_await run_reads(
      kGiB, [](uint64_t index) { return index % 2 == 0 ? index * 5760 : kGiB - (index + 1) * kReadSize; });
  EXPECT_LT(miss_count, 20);
}

SIMULATION_TEST_F(ReadAheadTest, LateStreamGetsPartOfTheBudget) {
  Semaphore budget(kBudgetBytes);
  ReadAhead read_ahead(budget, kCacheBytes, std::bind_front(&ReadAheadTest::load_range, this));
  for (uint64_t base_offset = 0; base_offset < 8 * kGiB; base_offset += kGiB) {
    for (uint64_t offset = base_offset; offset < base_offset + 32 * kMiB; offset += kMiB)
      read_ahead.record_read({offset, offset + kMiB}, 8 * kGiB);
    EXPECT_GT(loaded_ranges.back().end, base_offset + 32 * kMiB);
  }
  co_return;
}

Task<> load_slowly(int& unfinished_count, ByteRange /*range*/) {
  ++unfinished_count;
  co_await sleep_for(20s);
  --unfinished_count;
}

SIMULATION_TEST(SlowReadAhead, FinishesThePrefetchesOfAWaitingReader) {
  Semaphore budget(kBudgetBytes);
  int unfinished_count = 0;
  ReadAhead read_ahead(budget, kCacheBytes, std::bind_front(load_slowly, std::ref(unfinished_count)));
  read_ahead.record_read({0, kMiB}, kGiB);
  co_await sleep_for(1s);
  EXPECT_GT(unfinished_count, 0);
  co_await sleep_for(1min);
  EXPECT_EQ(unfinished_count, 0);
  EXPECT_EQ(budget.get_available_count(), kBudgetBytes);
}

SIMULATION_TEST_F(ReadAheadTest, LoadsOnlyTheRangesOfALongStride) {
  co_await run_reads(16 * kGiB, [](uint64_t index) { return index * 4'147'200; });
  EXPECT_LT(miss_count, 5);
  EXPECT_LT(count_bytes(loaded_ranges), 2 * kReadCount * kReadSize);
}

SIMULATION_TEST_F(ReadAheadTest, LoadsARandomlyReadFileThatFitsTheCache) {
  co_await run_reads(kCacheBytes,
                     [](uint64_t) { return get_runtime().get_random()() % (kCacheBytes - kReadSize); });
  EXPECT_LT(miss_count, 120);
}

SIMULATION_TEST_F(ReadAheadTest, LoadsLittleOfALargerFile) {
  co_await run_reads(kGiB, [](uint64_t) { return get_runtime().get_random()() % (kGiB - kReadSize); });
  EXPECT_LT(count_bytes(loaded_ranges), kReadCount * kReadSize);
}

}  // namespace
}  // namespace ridge
