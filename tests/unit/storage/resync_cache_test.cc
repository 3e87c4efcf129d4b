#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct NewBlobs : StoreFixture {
  Task<Status> put_fresh_blobs(std::span<const TestBlob> blobs) const {
    for (const TestBlob& blob : blobs) {
      PutBlobRequest request = blob.make_put();
      request.should_cache = true;
      RIDGE_CO_TRY(co_await store->put_blob(std::move(request)));
    }
    co_return {};
  }

  Task<bool> is_cached(TestBlob blob, IoClass io_class = IoClass::kClient) const {
    get_disk().set_conditions({.read_error_probability = 1});
    const Status status = co_await verify_blob(blob, io_class);
    get_disk().set_conditions({});
    co_return status.has_value();
  }
};

SIMULATION_TEST_F(NewBlobs, CacheKeepsTheOldestBlobsUntilResyncReadsThem) {
  options.cache_bytes = 25000;
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(4, 10000);
  CO_ASSERT_OK(co_await put_fresh_blobs(std::span(blobs).first(3)));
  EXPECT_TRUE(co_await is_cached(blobs[1]));
  EXPECT_FALSE(co_await is_cached(blobs[1], IoClass::kScrub));
  EXPECT_FALSE(co_await is_cached(blobs[2]));
  EXPECT_TRUE(co_await is_cached(blobs[0], IoClass::kResync));
  EXPECT_FALSE(co_await is_cached(blobs[0]));
  CO_ASSERT_OK(co_await put_fresh_blobs(std::span(blobs).last(1)));
  EXPECT_TRUE(co_await is_cached(blobs[3]));
  co_await sleep_for(2 * ResyncCache::kLifetime);
  EXPECT_FALSE(co_await is_cached(blobs[3]));
}

}  // namespace
}  // namespace ridge::storage
