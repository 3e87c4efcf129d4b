#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct Space : StoreFixture {
  // Returns the blobs that were stored before the first kNoSpace.
  Task<std::vector<TestBlob>> fill_store(uint32_t size, IoClass io_class) {
    std::vector<TestBlob> blobs;
    while (true) {
      const TestBlob blob{next_number++, size};
      const Status status = co_await store->put_blob(blob.make_put(io_class));
      if (status.has_error_code(ErrorCode::kBusy)) continue;
      if (!status) {
        EXPECT_ERROR(status, ErrorCode::kNoSpace);
        co_return blobs;
      }
      blobs.push_back(blob);
    }
  }

  // Deletes the blobs whose number is a multiple of `stride`.
  void delete_blobs(std::vector<TestBlob>& blobs, uint64_t stride) const {
    for (const TestBlob& blob : blobs) {
      if (blob.number % stride == 0) store->delete_blob(blob.get_id());
    }
    std::erase_if(blobs, [&](const TestBlob& blob) { return blob.number % stride == 0; });
  }

  Task<> expect_compact_store(std::span<const TestBlob> blobs) const {
    co_await sleep_for(30s);
    const TargetStatus status = store->get_status();
    EXPECT_EQ(status.blob_count, blobs.size());
    EXPECT_LE(status.stored_bytes, status.live_bytes * 11 / 10);
    EXPECT_LE(co_await measure_segment_files(), status.stored_bytes);
    EXPECT_OK(co_await verify_blobs(blobs));
  }

  uint64_t next_number = 0;
};

SIMULATION_TEST_F(Space, ReturnsAfterDeletionsInTheOpenSegment) {
  CO_ASSERT_OK(co_await open_store());
  std::vector<TestBlob> blobs = make_test_blobs(40, 20000);
  CO_ASSERT_OK(co_await put_blobs_concurrently(blobs));
  for (const uint64_t stride : {7, 2, 1}) {
    delete_blobs(blobs, stride);
    co_await expect_compact_store(blobs);
  }
  EXPECT_TRUE((co_await store->get_directory().list_segments())->empty());
}

SIMULATION_TEST_F(Space, PaddingOfSmallBatchesIsCompacted) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(300, 1500);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  co_await expect_compact_store(blobs);
}

SIMULATION_TEST_F(Space, SmallSegmentsOfManyRestartsAreMerged) {
  const std::vector<TestBlob> blobs = make_test_blobs(30, 5000);
  for (const TestBlob& blob : blobs) {
    CO_ASSERT_OK(co_await open_store());
    CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
  }
  co_await expect_compact_store(blobs);
}

SIMULATION_TEST_F(Space, CompactionEndsAlthoughOverheadRemains) {
  options.capacity_bytes = kMinCapacity;
  CO_ASSERT_OK(co_await open_store());
  // Few of them fit in a segment, so every segment has more than 2% of padding.
  const std::vector<TestBlob> blobs = make_test_blobs(21, 150000, 1000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  store->set_reserved_bytes(kMinCapacity);
  co_await sleep_for(60s);
  const std::vector<SegmentId> segment_ids = *co_await store->get_directory().list_segments();
  co_await sleep_for(60s);
  EXPECT_EQ(*co_await store->get_directory().list_segments(), segment_ids);
}

SIMULATION_TEST_F(Space, StaysBoundedUnderContinuousLoad) {
  options.capacity_bytes = 32 * kMiB;
  CO_ASSERT_OK(co_await open_store());
  std::vector<TestBlob> blobs = make_test_blobs(200, 60000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  for (uint64_t number = blobs.size(); number < 3000; ++number) {
    TestBlob& blob = blobs[get_runtime().get_random()() % blobs.size()];
    store->delete_blob(blob.get_id());
    blob.number = number;
    CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
    co_await sleep_for(20ms);
  }
  co_await expect_compact_store(blobs);
}

SIMULATION_TEST_F(Space, CompactionYieldsToABurstButNotToContinuousWrites) {
  options.capacity_bytes = 256 * kMiB;
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(20, 100000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  const std::string segment_path = get_segment_path(blobs[0]);
  for (const TestBlob& blob : std::span(blobs).subspan(1)) store->delete_blob(blob.get_id());
  next_number = blobs.size();
  for (const bool is_continuous : {false, true}) {
    for (const TimePoint end_time = get_time() + 8min; get_time() < end_time; co_await sleep_for(10s)) {
      const TestBlob blob{next_number++, kMiB};
      CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
      store->delete_blob(blob.get_id());
    }
    EXPECT_EQ(get_segment_path(blobs[0]) != segment_path, is_continuous);
  }
}

SIMULATION_TEST_F(Space, FullTargetTakesResyncThenDeletesAndRecovers) {
  for (const bool is_file_system_full : {false, true}) {
    store.reset();
    get_disk().wipe();
    options.capacity_bytes = is_file_system_full ? 0 : 16 * kMiB;
    if (is_file_system_full) get_disk().set_conditions({.capacity_bytes = 16 * kMiB});
    CO_ASSERT_OK(co_await open_store());
    store->set_reserved_bytes(7 * kMiB);
    std::vector<TestBlob> blobs = co_await fill_store(40000, IoClass::kClient);
    EXPECT_GT(blobs.size() * 40000, 6 * kMiB);
    const std::vector<TestBlob> copies = co_await fill_store(40000, IoClass::kResync);
    EXPECT_GT(copies.size(), blobs.size());
    EXPECT_LE(co_await measure_segment_files(), 16 * kMiB);

    blobs.insert(blobs.end(), copies.begin(), copies.end());
    CO_ASSERT_OK(co_await reopen_after_power_loss());
    // No segment becomes empty, so all space has to come from compaction.
    delete_blobs(blobs, 4);
    co_await expect_compact_store(blobs);
    EXPECT_GT((co_await fill_store(40000, IoClass::kClient)).size(), 50);
  }
}

SIMULATION_TEST_F(Space, WritesResumeAfterAnotherProgramFilledTheFileSystem) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(3, 100000);
  CO_ASSERT_OK(co_await store->put_blob(blobs[0].make_put()));
  co_await sleep_for(10s);
  // The target has just seen ample space, so it is the write that fails.
  store->get_status();
  get_disk().set_conditions({.capacity_bytes = 100000});
  EXPECT_ERROR(co_await store->put_blob(blobs[1].make_put()), ErrorCode::kNoSpace);
  co_await sleep_for(1s);
  EXPECT_ERROR(co_await store->put_blob(blobs[1].make_put()), ErrorCode::kNoSpace);
  EXPECT_EQ(store->get_status().write_failure, "");
  CO_ASSERT_OK(co_await open_store());
  EXPECT_OK(co_await verify_blob(blobs[0]));

  get_disk().set_conditions({});
  CO_ASSERT_OK(co_await put_blobs(blobs));
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_OK(co_await verify_blobs(blobs));
}

SIMULATION_TEST_F(Space, CompactionKeepsCorruptAndUnreadableBlobsUntilTheirDeletion) {
  CO_ASSERT_OK(co_await open_store());
  std::vector<TestBlob> blobs = make_test_blobs(20, 30000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  corrupt_record(blobs.back(), 1000);
  get_disk().set_conditions({.read_error_probability = 1});
  delete_blobs(blobs, 2);
  co_await sleep_for(30s);
  EXPECT_EQ(store->get_status().blob_count, blobs.size());
  get_disk().set_conditions({});
  co_await sleep_for(1min);
  ReadBlobRequest intact_read = blobs.back().make_read();
  intact_read.offset = kChecksumBlockSize;
  intact_read.length -= kChecksumBlockSize;
  CO_ASSERT_ASSIGN(const ReadBlobReply reply, co_await store->read_blob(intact_read));
  EXPECT_TRUE(reply.data.flatten().view() == blobs.back().make_contents().view().substr(kChecksumBlockSize));
  EXPECT_ERROR(co_await verify_blob(blobs.back()), ErrorCode::kCorrupt);
  store->delete_blob(blobs.back().get_id());
  blobs.pop_back();
  co_await expect_compact_store(blobs);
}

}  // namespace
}  // namespace ridge::storage
