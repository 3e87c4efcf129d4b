#include "storage/read_cache.h"

#include "base/checksum.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct CachedReads : StoreFixture {};

SIMULATION_TEST_F(CachedReads, ThirdClientReadNeedsNoDiskAndScrubStillFindsDamage) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(2, 30000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  CO_ASSERT_OK(co_await verify_blobs(blobs));
  CO_ASSERT_OK(co_await verify_blob(blobs[0]));
  for (const TestBlob& blob : blobs) corrupt_record(blob, 1000);
  EXPECT_OK(co_await verify_blob(blobs[0]));
  EXPECT_ERROR(co_await verify_blob(blobs[1]), ErrorCode::kCorrupt);
  EXPECT_ERROR(co_await verify_blob(blobs[0], IoClass::kScrub), ErrorCode::kCorrupt);
}

SIMULATION_TEST_F(CachedReads, ReplyMatchesTheRangeTheUnitSetAndTheCurrentBlob) {
  CO_ASSERT_OK(co_await open_store());
  const TestBlob blob{1, 30000};
  CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
  ReadBlobRequest request = blob.make_read();
  for (uint32_t index = 0; index < 18; ++index) {
    request.offset = index % 2;
    request.length = 100 + index % 3;
    CO_ASSERT_ASSIGN(const ReadBlobReply reply, co_await store->read_blob(request));
    EXPECT_EQ(reply.data.to_string(), blob.make_contents().view().substr(request.offset, request.length));
    EXPECT_EQ(reply.checksum, compute_checksum(reply.data));
  }
  ++request.expected_unit_set_id;
  EXPECT_ERROR(co_await store->read_blob(request), ErrorCode::kCorrupt);
  --request.expected_unit_set_id;
  store->delete_blob(blob.get_id());
  EXPECT_ERROR(co_await store->read_blob(request), ErrorCode::kNotFound);
}

SIMULATION_TEST_F(CachedReads, EvictsTheLeastRecentlyUsedAndEmptiesWhenIdle) {
  ReadCache cache(100000);
  const std::vector<TestBlob> blobs = make_test_blobs(50, 10000);
  for (const TestBlob& blob : blobs) {
    for (int index = 0; index < 2; ++index)
      cache.record_read(blob.make_read(), {.data = blob.make_contents()});
    EXPECT_TRUE(cache.find_reply(blobs[0].make_read()));
    EXPECT_LE(cache.get_used_bytes(), 100000);
  }
  EXPECT_FALSE(cache.find_reply(blobs[1].make_read()));
  cache.remove_blob(blobs[48].get_id());
  EXPECT_FALSE(cache.find_reply(blobs[48].make_read()));
  EXPECT_TRUE(cache.find_reply(blobs[49].make_read()));
  co_await sleep_for(2 * ReadCache::kIdleTimeout);
  EXPECT_EQ(cache.get_used_bytes(), 0);
}

}  // namespace
}  // namespace ridge::storage
