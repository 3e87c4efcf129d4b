#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

using RotatingDisk = StoreFixture;

Task<> read_range(DiskFile& file, uint64_t offset, size_t length) {
  EXPECT_OK(co_await file.read(offset, length));
}

Task<int64_t> measure_read_ms(DiskFile& file, uint64_t offset, size_t length) {
  const TimePoint start_time = get_time();
  co_await read_range(file, offset, length);
  co_return (get_time() - start_time) / 1ms;
}

SIMULATION_TEST_F(RotatingDisk, ModelChargesSeeksTransfersAndSyncsToOneHead) {
  DiskConditions conditions = kRotatingDisk;
  conditions.latency = {0s, 0s};
  get_disk().set_conditions(conditions);
  CO_ASSERT_ASSIGN(const auto file, co_await get_disk().open("/file", {.should_create = true}));
  EXPECT_EQ(co_await measure_read_ms(*file, 0, 250'000), 11);
  EXPECT_EQ(co_await measure_read_ms(*file, 250'000, 250'000), 1);
  EXPECT_EQ(co_await measure_read_ms(*file, 1'000'000, 250'000), 3);
  EXPECT_EQ(co_await measure_read_ms(*file, 0, 250'000), 11);
  const TimePoint start_time = get_time();
  TaskGroup reads;
  reads.spawn(read_range(*file, 90'000'000, 250'000));
  EXPECT_OK(co_await file->write_durably(50'000'000, Bytes::take_string(std::string(250'000, 'x'))));
  co_await reads.join();
  EXPECT_EQ((get_time() - start_time) / 1ms, 11 + 11 + 8);
}

// The operator may change `media`, so the store is opened as flash.
SIMULATION_TEST_F(RotatingDisk, RecoversRecordsBeyondTheSegmentSizeOfFlash) {
  CO_ASSERT_OK(co_await open_store());
  const TestBlob blob{1, 1000};
  const DiskPosition position = store->get_directory().get_position(SegmentId{1}, kMaxSegmentSize - kMiB);
  const Record record = make_record(blob.get_id(), 0, blob.make_contents());
  const Buffer buffer(kDiskBlockSize, kDiskBlockSize);
  std::fill_n(buffer.data(), buffer.size(), 0);
  encode_record(record, position, buffer.data());
  {
    CO_ASSERT_ASSIGN(const auto file,
                     co_await store->get_directory().open_segment(position.segment_id, true));
    CO_ASSERT_OK(co_await file->write(position.offset, buffer.share()));
    const FooterEntry entry{blob.get_id(), position.offset, blob.size, record.header.get_blob_checksum()};
    CO_ASSERT_OK(co_await write_footer(
        *file, {&entry, 1},
        store->get_directory().get_position(position.segment_id, position.offset + kDiskBlockSize)));
  }
  CO_ASSERT_OK(co_await open_store());
  EXPECT_OK(co_await verify_blob(blob));
}

// The index is large enough that compaction lists a segment from its footer.
SIMULATION_TEST_F(RotatingDisk, CompactionKeepsLiveBlobsWithIntactAndDamagedFooters) {
  options.is_rotational = true;
  std::vector<TestBlob> live_blobs = make_test_blobs(20'000, 10);
  CO_ASSERT_OK(co_await open_store());
  CO_ASSERT_OK(co_await put_blobs_concurrently(live_blobs));
  for (const bool is_footer_damaged : {false, true}) {
    const std::vector<TestBlob> blobs = make_test_blobs(100, 40'000, is_footer_damaged ? 30'000 : 40'000);
    CO_ASSERT_OK(co_await open_store());
    CO_ASSERT_OK(co_await put_blobs(blobs));
    CO_ASSERT_OK(co_await open_store());
    const std::string path = get_segment_path(blobs.front());
    const SegmentId segment_id = store->get_index().find_blob(blobs.front().get_id())->segment_id;
    if (is_footer_damaged)
      get_disk().corrupt_byte(path, store->get_index().get_segments().at(segment_id).stored_bytes - 1);
    for (const TestBlob& blob : std::span(blobs).subspan(5)) store->delete_blob(blob.get_id());
    live_blobs.insert(live_blobs.end(), blobs.begin(), blobs.begin() + 5);
    EXPECT_TRUE(co_await wait_until([&] { return !store->get_index().get_segments().contains(segment_id); }));
  }
  EXPECT_OK(co_await verify_blobs(live_blobs));
}

}  // namespace
}  // namespace ridge::storage
