#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct Backlog : StoreFixture {
  Task<Status> put_fresh_blobs(std::span<const TestBlob> blobs) const {
    for (const TestBlob& blob : blobs)
      RIDGE_CO_TRY(co_await store->put_blob(blob.make_put(IoClass::kClient, blob.size)));
    co_return {};
  }

  Task<bool> is_cached(TestBlob blob, IoClass io_class = IoClass::kClient) const {
    get_disk().set_conditions({.read_error_probability = 1});
    const Status status = co_await verify_blob(blob, io_class);
    get_disk().set_conditions({});
    co_return status.has_value();
  }

  Task<Duration> time_fresh_put(TestBlob blob) const {
    const TimePoint start_time = get_time();
    EXPECT_OK(co_await put_fresh_blobs({&blob, 1}));
    co_return get_time() - start_time;
  }
};

SIMULATION_TEST_F(Backlog, CacheKeepsTheOldestBlobsUntilResyncReadsThem) {
  options.cache_bytes = 25000;
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(4, 10000);
  CO_ASSERT_OK(co_await put_fresh_blobs(std::span(blobs).first(3)));
  EXPECT_TRUE(co_await is_cached(blobs[1]));
  EXPECT_FALSE(co_await is_cached(blobs[1], IoClass::kScrub));
  EXPECT_FALSE(co_await is_cached(blobs[2]));
  EXPECT_TRUE(co_await is_cached(blobs[0], IoClass::kResync));
  EXPECT_FALSE(co_await is_cached(blobs[0]));
  EXPECT_EQ(store->get_status().backlog_bytes, 20000);
  CO_ASSERT_OK(co_await put_fresh_blobs(std::span(blobs).last(1)));
  EXPECT_TRUE(co_await is_cached(blobs[3]));
  co_await sleep_for(2 * ResyncBacklog::kCacheLifetime);
  EXPECT_FALSE(co_await is_cached(blobs[3]));
}

SIMULATION_TEST_F(Backlog, BlobThatResyncSkippedGivesWay) {
  options.cache_bytes = 10000;
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(3, 10000);
  co_await time_fresh_put(blobs[0]);
  co_await sleep_for(2 * ResyncBacklog::kMaxResyncReordering);
  co_await time_fresh_put(blobs[1]);
  EXPECT_OK(co_await verify_blob(blobs[1], IoClass::kResync));
  co_await time_fresh_put(blobs[2]);
  EXPECT_TRUE(co_await is_cached(blobs[2]));
}

SIMULATION_TEST_F(Backlog, ReservationEndsWithResyncDeletionOrAge) {
  options.capacity_bytes = 64 * kMiB;
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(5, 4000);
  const auto put_blob = [&](size_t index) {
    return store->put_blob(blobs[index].make_put(IoClass::kClient, 40 * kMiB));
  };
  CO_ASSERT_OK(co_await put_blob(0));
  EXPECT_ERROR(co_await put_blob(1), ErrorCode::kNoSpace);

  // The space stays reserved while resync writes the copies, and a writer waits for it.
  EXPECT_OK(co_await verify_blob(blobs[0], IoClass::kResync));
  const TimePoint read_time = get_time();
  CO_ASSERT_OK(co_await put_blob(1));
  EXPECT_GE(get_time() - read_time, ResyncBacklog::kHandoverPeriod);

  store->delete_blob(blobs[1].get_id());
  CO_ASSERT_OK(co_await put_blob(2));
  co_await sleep_for(ResyncBacklog::kReservationLifetime - 1min);
  EXPECT_ERROR(co_await put_blob(3), ErrorCode::kNoSpace);
  co_await sleep_for(2min);
  EXPECT_OK(co_await put_blob(3));
}

SIMULATION_TEST_F(Backlog, FailedPutReservesNothing) {
  CO_ASSERT_OK(co_await open_store());
  get_disk().set_conditions({.write_error_probability = 1});
  EXPECT_ERROR(co_await put_fresh_blobs(make_test_blobs(1, 1000)), ErrorCode::kIo);
  EXPECT_EQ(store->get_status().backlog_bytes, 0);
}

SIMULATION_TEST_F(Backlog, WritersAreSlowedOnlyWhileResyncRunsAndIsBehind) {
  options.max_backlog_bytes = 25000;
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(8, 10000);
  for (size_t index = 0; index < 6; ++index)
    EXPECT_LT(co_await time_fresh_put(blobs[index]), ResyncBacklog::kMaxThrottleDelay);
  EXPECT_OK(co_await verify_blob(blobs[0], IoClass::kResync));
  EXPECT_GE(co_await time_fresh_put(blobs[6]), ResyncBacklog::kMaxThrottleDelay);
  for (size_t index = 1; index < 6; ++index) EXPECT_OK(co_await verify_blob(blobs[index], IoClass::kResync));
  EXPECT_LT(co_await time_fresh_put(blobs[7]), ResyncBacklog::kMaxThrottleDelay);
}

SIMULATION_TEST(BacklogBound, OldestEntryIsForgotten) {
  ResyncBacklog backlog(0);
  const ByteChain data = Bytes::copy_from("x");
  for (uint64_t number = 0; number < ResyncBacklog::kMaxBlobCount + 10; ++number)
    backlog.add_blob(BlobId{number}, data, 2, true);
  backlog.remove_blob(BlobId{9});
  EXPECT_EQ(backlog.get_reserved_bytes(), 2 * ResyncBacklog::kMaxBlobCount);
  co_return;
}

}  // namespace
}  // namespace ridge::storage
