#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

using testing::ElementsAre;

struct Scrub : StoreFixture {
  // About ten segments, which take about ten seconds to scrub.
  Task<Status> populate_store() {
    options.capacity_bytes = 16 * kMiB;
    options.scrub_bytes_per_second = 1 * kMiB;
    RIDGE_CO_TRY(co_await open_store());
    co_return co_await put_blobs(blobs);
  }

  Task<bool> wait_for_pass(uint64_t sequence, Duration timeout = 60s) const {
    return wait_until([this, sequence] { return store->get_status().completed_scrub_sequence == sequence; },
                      timeout);
  }

  std::vector<TestBlob> blobs = make_test_blobs(100, 100000);
};

SIMULATION_TEST_F(Scrub, FindsBitRotAndAMissingFileAtALimitedRate) {
  CO_ASSERT_OK(co_await populate_store());
  EXPECT_OK(co_await verify_blobs(blobs));
  corrupt_record(blobs[50], 99000);
  CO_ASSERT_OK(co_await get_disk().remove(get_segment_path(blobs.back())));
  const uint64_t removed_blob_count = store->get_index().get_segments().rbegin()->second.blob_count;

  store->request_scrub(1);
  EXPECT_FALSE(co_await wait_for_pass(1, 9s));
  CO_ASSERT_TRUE(co_await wait_for_pass(1));
  const TargetStatus status = store->get_status();
  EXPECT_EQ(status.scrubbed_bytes, status.live_bytes);
  EXPECT_EQ(status.damaged_blob_count, 1 + removed_blob_count);
  EXPECT_EQ(status.damage_sequence, 1 + removed_blob_count);
  EXPECT_THAT((co_await store->check_blobs({{blobs[49].get_id(), blobs[50].get_id()}}))->missing_blob_ids,
              ElementsAre(blobs[50].get_id()));

  // The removed file was the open segment.
  const TestBlob new_blob{100, 100};
  CO_ASSERT_OK(co_await store->put_blob(new_blob.make_put()));
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_OK(co_await verify_blob(new_blob));
}

SIMULATION_TEST_F(Scrub, ResumesAfterARestartAndRunsOnceForASequence) {
  CO_ASSERT_OK(co_await populate_store());
  options.scrub_bytes_per_second = 100 * kKiB;
  CO_ASSERT_OK(co_await open_store());
  store->request_scrub(3);
  co_await sleep_for(80s);
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_TRUE(store->get_status().is_scrubbing);
  store->request_scrub(3);
  CO_ASSERT_TRUE(co_await wait_for_pass(3, 60s));
  EXPECT_EQ(store->get_status().scrubbed_bytes, store->get_status().live_bytes);
  co_await sleep_for(1s);
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  store->request_scrub(3);
  EXPECT_FALSE(store->get_status().is_scrubbing);
  EXPECT_EQ(store->get_status().completed_scrub_sequence, 3);
}

SIMULATION_TEST_F(Scrub, NewRequestCoversWhatTheRunningPassHasRead) {
  CO_ASSERT_OK(co_await populate_store());
  store->request_scrub(1);
  co_await sleep_for(5s);
  corrupt_record(blobs[0], 5000);
  store->request_scrub(2);
  CO_ASSERT_TRUE(co_await wait_for_pass(2));
  EXPECT_EQ(store->get_status().damaged_blob_count, 1);
}

SIMULATION_TEST_F(Scrub, PeriodicPassIsNotPostponedByRestarts) {
  options.scrub_interval = 10min;
  CO_ASSERT_OK(co_await populate_store());
  CO_ASSERT_OK(co_await open_store());
  corrupt_record(blobs[0], 5000);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    co_await sleep_for(3min);
    EXPECT_EQ(store->get_status().damage_sequence, 0);
    CO_ASSERT_OK(co_await open_store());
  }
  co_await sleep_for(3min);
  EXPECT_EQ(store->get_status().damage_sequence, 1);
}

SIMULATION_TEST_F(Scrub, RestoresADamagedSuperblock) {
  CO_ASSERT_OK(co_await populate_store());
  CO_ASSERT_OK(co_await store->get_directory().assign_target_id(TargetId{7}));
  CO_ASSERT_OK(co_await replace_file("/target/superblock", std::string(1024, 'x')));
  store->request_scrub(1);
  CO_ASSERT_TRUE(co_await wait_for_pass(1));
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_OK(co_await verify_blobs(blobs));
}

struct DamageRetry : StoreFixture {};

SIMULATION_TEST_F(DamageRetry, BlobRecoversFromATransientErrorWithoutAScrub) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(1, 1000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  CheckBlobsRequest request;
  request.blob_ids.push_back(blobs.front().get_id());
  get_disk().set_conditions({.read_error_probability = 1});
  EXPECT_ERROR(co_await verify_blobs(blobs), ErrorCode::kIo);
  co_await sleep_for(1min);
  EXPECT_EQ((co_await store->check_blobs(request))->missing_blob_ids.size(), 1);
  const uint64_t damage_sequence = store->get_status().damage_sequence;
  get_disk().set_conditions({});
  co_await sleep_for(2min);
  EXPECT_EQ((co_await store->check_blobs(request))->missing_blob_ids.size(), 0);
  EXPECT_GT(store->get_status().damage_sequence, damage_sequence);
}

}  // namespace
}  // namespace ridge::storage
