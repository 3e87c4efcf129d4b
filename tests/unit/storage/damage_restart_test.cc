#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct DamageRestart : StoreFixture {};

SIMULATION_TEST_F(DamageRestart, BlobStaysDamagedAcrossRestartsUntilItIsWrittenAgain) {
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
  EXPECT_EQ(reply.missing_blob_ids, request.blob_ids);
  EXPECT_EQ(store->get_index().get_damaged_blob_ids().size(), 1);
  CO_ASSERT_OK(co_await store->put_blob(blobs[0].make_put()));
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_TRUE(store->get_index().get_damaged_blob_ids().empty());
}

SIMULATION_TEST_F(DamageRestart, IncompleteListOfUnrecordedBlobsStartsAScrub) {
  const std::vector<TestBlob> blobs = make_test_blobs(2, 100000);
  CO_ASSERT_OK(co_await open_store());
  CO_ASSERT_OK(co_await put_blobs(blobs));
  corrupt_record(blobs[0], 99000);
  co_await store->restore_damage(std::vector(kMaxUnrecordedBlobCount, blobs[1].get_id()));
  co_await sleep_for(1s);
  EXPECT_THAT(store->get_index().get_damaged_blob_ids(), testing::ElementsAre(blobs[0].get_id()));
}

SIMULATION_TEST_F(DamageRestart, CorruptionIsReportedOnlyOnceItSurvivesAPowerLoss) {
  const std::vector<TestBlob> blobs = make_test_blobs(100, 100000);
  options.capacity_bytes = 16 * kMiB;
  CO_ASSERT_OK(co_await open_store());
  CO_ASSERT_OK(co_await put_blobs(blobs));
  corrupt_record(blobs[0], 99000);
  get_disk().set_conditions({.write_error_probability = 1});
  const CheckBlobsRequest request{std::vector(1, blobs[0].get_id())};
  EXPECT_ERROR(co_await verify_blob(blobs[0], IoClass::kScrub), ErrorCode::kIo);
  EXPECT_ERROR(co_await store->check_blobs(request), ErrorCode::kIo);
  EXPECT_OK(co_await verify_blob(blobs[1]));
  get_disk().set_conditions({});
  while ((co_await verify_blob(blobs[0])).has_error_code(ErrorCode::kIo)) co_await sleep_for(1ms);
  EXPECT_ERROR(co_await verify_blob(blobs[0]), ErrorCode::kCorrupt);
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_THAT(store->get_index().get_damaged_blob_ids(), testing::ElementsAre(blobs[0].get_id()));
}

}  // namespace
}  // namespace ridge::storage
