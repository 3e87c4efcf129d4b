#include "transfer/blob_cache.h"

#include "support/simulation_test.h"

namespace ridge {
namespace {

using testing::ElementsAre;

constexpr BlobCache::Key kKey{BlobId{1}};

struct BlobCacheTest {
  static std::string make_contents(BlobCache::Key key, ByteRange range) {
    std::string contents;
    for (uint64_t offset = range.begin; offset < range.end; ++offset)
      contents += static_cast<char>((offset + 7 * to_integer(key.blob_id)) % 251);
    return contents;
  }

  Task<Result<Bytes>> fetch_range(BlobCache::Key key, ByteRange range) {
    fetched_ranges.push_back(range);
    co_await sleep_for(get_random_duration(1ms, 2ms));
    if (should_fail) co_return Error{ErrorCode::kIo, "injected"};
    co_return Bytes::take_string(make_contents(key, range));
  }

  Task<> check_read(BlobCache& cache, BlobCache::Key key, ByteRange range,
                    ReadPurpose purpose = ReadPurpose::kDemand) {
    std::optional<Result<ByteChain>> data = cache.find_range(key, range, purpose);
    if (!data)
      data = co_await cache.read_range(key, range, purpose,
                                       [&](ByteRange gap) { return fetch_range(key, gap); });
    CO_ASSERT_EQ(data->has_value(), !should_fail);
    if (*data) EXPECT_EQ((*data)->to_string(), make_contents(key, range));
  }

  std::vector<ByteRange> fetched_ranges;
  bool should_fail = false;
};

SIMULATION_TEST_F(BlobCacheTest, FetchesEachByteOnceEvenIfItsFirstReaderIsCancelled) {
  BlobCache cache({kMiB, true});
  TaskGroup first_reader;
  TaskGroup second_reader;
  first_reader.spawn(check_read(cache, kKey, {100, 200}));
  second_reader.spawn(check_read(cache, kKey, {0, 300}));
  first_reader.cancel_all();
  co_await second_reader.join();
  co_await check_read(cache, kKey, {50, 250});
  EXPECT_THAT(fetched_ranges, ElementsAre(ByteRange{100, 200}, ByteRange{0, 100}, ByteRange{200, 300}));
}

SIMULATION_TEST_F(BlobCacheTest, DoesNotKeepAFailure) {
  BlobCache cache({kMiB, true});
  for (const bool fails : {true, false, false}) {
    should_fail = fails;
    co_await check_read(cache, kKey, {0, 10});
  }
  EXPECT_EQ(fetched_ranges.size(), 2);
}

SIMULATION_TEST_F(BlobCacheTest, WithoutRetentionServesAPrefetchedRangeOnce) {
  BlobCache cache({kMiB, false});
  co_await check_read(cache, kKey, {0, 100}, ReadPurpose::kPrefetch);
  for (const ByteRange range : {ByteRange{0, 50}, {50, 100}, {0, 50}, {0, 50}})
    co_await check_read(cache, kKey, range);
  EXPECT_THAT(fetched_ranges, ElementsAre(ByteRange{0, 100}, ByteRange{0, 50}, ByteRange{0, 50}));
}

SIMULATION_TEST_F(BlobCacheTest, StaysWithinItsCapacityAndEmptiesWhenIdle) {
  constexpr uint64_t kCapacityBytes = 8 * kKiB;
  for (const bool keeps_read_ranges : {false, true}) {
    BlobCache cache({kCapacityBytes, keeps_read_ranges});
    std::array<TaskGroup, 4> readers;
    auto& random = get_runtime().get_random();
    for (int step = 0; step < 3000; ++step) {
      const uint64_t offset = random() % 10'000;
      readers.at(random() % 4)
          .spawn(check_read(cache, {BlobId{random() % 3}}, {offset, offset + 1 + random() % 9000},
                            static_cast<ReadPurpose>(random() % 2)));
      if (random() % 8 == 0) readers.at(random() % 4).cancel_all();
      co_await sleep_for(get_random_duration(0ms, 1ms));
      CO_ASSERT_LE(cache.get_used_bytes(), kCapacityBytes);
    }
    co_await sleep_for(5min);
    EXPECT_EQ(cache.get_used_bytes(), 0);
  }
}

}  // namespace
}  // namespace ridge
