#include <gtest/gtest-spi.h>

#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct DamageRestart : StoreFixture {};

SIMULATION_TEST_F(DamageRestart, KnownIssueRestartForgetsADamagedBlob) {
  const std::vector<TestBlob> blobs = make_test_blobs(100, 100000);
  options.capacity_bytes = 16 * kMiB;
  CO_ASSERT_OK(co_await open_store());
  CO_ASSERT_OK(co_await put_blobs(blobs));
  corrupt_record(blobs[0], 99000);
  CO_ASSERT_TRUE(!co_await verify_blob(blobs[0], IoClass::kScrub));
  co_await sleep_for(100ms);
  CO_ASSERT_OK(co_await open_store());
  const CheckBlobsRequest request{std::vector(1, blobs[0].get_id())};
  CO_ASSERT_ASSIGN(const CheckBlobsReply reply, co_await store->check_blobs(request));
  // Known issue: the damage flag is only in memory.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.missing_blob_ids.size(), 1), "missing_blob_ids");
}

}  // namespace
}  // namespace ridge::storage
