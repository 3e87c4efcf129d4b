#include "base/checksum.h"
#include "base/key_encoding.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

using testing::HasSubstr;
using Recovery = StoreFixture;

SIMULATION_TEST_F(Recovery, KeepsIdentityAndRefusesASecondUserOrAnotherCluster) {
  CO_ASSERT_OK(co_await open_store());
  const uint64_t disk_id = store->get_directory().get_superblock().disk_id;
  CO_ASSERT_OK(co_await store->get_directory().assign_target_id(TargetId{5}));
  EXPECT_ERROR(co_await BlobStore::open(options, kClusterId), ErrorCode::kWouldBlock);
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_EQ(store->get_directory().get_superblock().disk_id, disk_id);
  EXPECT_EQ(store->get_directory().get_superblock().target_id, TargetId{5});
  EXPECT_ERROR(co_await store->get_directory().assign_target_id(TargetId{6}), ErrorCode::kConflict);
  store.reset();
  EXPECT_ERROR(co_await BlobStore::open(options, kClusterId + 1), ErrorCode::kInvalidArgument);

  get_disk().wipe();
  CO_ASSERT_OK(co_await open_store());
  EXPECT_NE(store->get_directory().get_superblock().disk_id, disk_id);
  EXPECT_EQ(store->get_directory().get_superblock().target_id, TargetId{});
}

SIMULATION_TEST_F(Recovery, RestoresOneDamagedSuperblockCopyAndNeverFormatsOverSegments) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(1, 100);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  for (const uint64_t offset : {25, 540, 3}) {
    get_disk().corrupt_byte("/target/superblock", offset);
    CO_ASSERT_OK(co_await open_store());
    EXPECT_OK(co_await verify_blobs(blobs));
  }
  get_disk().corrupt_byte("/target/superblock", 25);
  get_disk().corrupt_byte("/target/superblock", 540);
  EXPECT_ERROR(co_await open_store(), ErrorCode::kCorrupt);
  CO_ASSERT_OK(co_await get_disk().remove("/target/superblock"));
  EXPECT_ERROR(co_await open_store(), ErrorCode::kCorrupt);
}

SIMULATION_TEST_F(Recovery, RefusesANewerFormatAndBadOptions) {
  CO_ASSERT_OK(co_await open_store());
  const std::string body = make_key(uint32_t{99}, std::string(496, '\0'));
  const std::string copy = make_key(std::string_view("RIDGETGT"), compute_checksum(body), body);
  CO_ASSERT_OK(co_await replace_file("/target/superblock", copy + copy));
  const Status status = co_await open_store();
  CO_ASSERT_FALSE(status.has_value());
  EXPECT_THAT(status.error().message, HasSubstr("format version 99"));
  options = {.directory = "/other", .capacity_bytes = kMinCapacity - 1};
  EXPECT_ERROR(co_await open_store(), ErrorCode::kInvalidArgument);
}

SIMULATION_TEST_F(Recovery, CorruptionInTheOpenSegmentCostsOnlyTheRecordsThatItHits) {
  CO_ASSERT_OK(co_await open_store());
  std::vector<TestBlob> blobs = make_test_blobs(60, 50000);
  CO_ASSERT_OK(co_await put_blobs_concurrently(blobs));
  // The magic, the blob size, a block checksum and the data.
  const std::array<uint32_t, 4> offsets = {0, 26, 34, 40000};
  for (size_t index = 0; index < offsets.size(); ++index) corrupt_record(blobs[10 * index], offsets[index]);
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  for (const TestBlob& blob : blobs) {
    if (blob.number % 10 == 0 && blob.number < 40)
      EXPECT_ERROR(co_await verify_blob(blob), ErrorCode::kNotFound);
    else
      EXPECT_OK(co_await verify_blob(blob));
  }
}

SIMULATION_TEST_F(Recovery, RecordInsideABlobIsNotRecovered) {
  CO_ASSERT_OK(co_await open_store());
  const TestBlob deleted{1, 100};
  CO_ASSERT_OK(co_await store->put_blob(deleted.make_put()));
  CO_ASSERT_ASSIGN(const std::string segment, co_await read_whole_file(get_segment_path(deleted)));
  store->delete_blob(deleted.get_id());
  co_await sleep_for(10s);
  CO_ASSERT_OK(co_await store->get_directory().sync_names());

  const TestBlob container{2};
  const Bytes contents = Bytes::copy_from(segment.substr(0, kDiskBlockSize));
  CO_ASSERT_OK(co_await store->put_blob(
      {.blob_id = container.get_id(), .checksum = compute_checksum(contents.view()), .data = contents}));
  corrupt_record(container, 0);
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_EQ(store->get_status().blob_count, 0);
}

SIMULATION_TEST_F(Recovery, SealedSegmentIsLoadedFromItsFooterOrElseScanned) {
  CO_ASSERT_OK(co_await open_store());
  // The footer is larger than the first read.
  const std::vector<TestBlob> blobs = make_test_blobs(5000, 300);
  CO_ASSERT_OK(co_await put_blobs_concurrently(blobs));
  CO_ASSERT_OK(co_await open_store());
  corrupt_record(blobs[0], 100);
  CO_ASSERT_OK(co_await open_store());
  EXPECT_EQ(store->get_status().blob_count, blobs.size());

  get_disk().corrupt_byte(get_segment_path(blobs[1]), store->get_status().stored_bytes - 5000);
  CO_ASSERT_OK(co_await open_store());
  EXPECT_EQ(store->get_status().blob_count, blobs.size() - 1);
  EXPECT_OK(co_await verify_blobs(std::span(blobs).subspan(1)));
}

SIMULATION_TEST_F(Recovery, FooterAndScanFindTheSameRecords) {
  options.capacity_bytes = kMinCapacity;
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = {{0, 100}, {1, 400000}, {2, 400000}};
  CO_ASSERT_OK(co_await put_blobs(std::span(blobs).first(2)));
  store->delete_blob(blobs[0].get_id());
  // It does not fit, so the first segment is sealed.
  CO_ASSERT_OK(co_await store->put_blob(blobs[2].make_put()));
  co_await sleep_for(100ms);
  CO_ASSERT_OK(co_await open_store());
  const uint64_t footer_blob_count = store->get_status().blob_count;
  const uint64_t file_size = store->get_index().get_segments().begin()->second.stored_bytes;
  get_disk().corrupt_byte(get_segment_path(blobs[1]), file_size - 1);
  CO_ASSERT_OK(co_await open_store());
  EXPECT_EQ(store->get_status().blob_count, footer_blob_count);
}

SIMULATION_TEST_F(Recovery, UnreadableSegmentIsKeptForTheNextRestart) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(10, 5000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  get_disk().set_conditions({.read_error_probability = 1}, get_segment_path(blobs[0]));
  const std::string path = get_segment_path(blobs[0]);
  CO_ASSERT_OK(co_await open_store());
  EXPECT_EQ(store->get_status().blob_count, 0);
  get_disk().set_conditions({}, path);
  co_await sleep_for(60s);
  CO_ASSERT_OK(co_await open_store());
  EXPECT_OK(co_await verify_blobs(blobs));
}

SIMULATION_TEST_F(Recovery, PassingReadErrorsDuringRecoveryDestroyNothing) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(10, 3000);
  CO_ASSERT_OK(co_await put_blobs_concurrently(blobs));
  const std::string path = get_segment_path(blobs[0]);
  // The hole at the end is removed, so that the scan is short.
  co_await sleep_for(10s);
  const DiskSnapshot snapshot = get_disk().take_snapshot();
  for (int round = 0; round < 100; ++round) {
    store.reset();
    get_disk().restore_snapshot(snapshot);
    get_disk().set_conditions({.read_error_probability = 0.5}, path);
    CO_ASSERT_OK(co_await open_store());
    get_disk().set_conditions({}, path);
    CO_ASSERT_OK(co_await open_store());
    CO_ASSERT_OK(co_await verify_blobs(blobs));
  }
}

SIMULATION_TEST_F(Recovery, RetriedPutIsDurableAlthoughItsFirstSyncFailed) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(2, 50000);
  CO_ASSERT_OK(co_await store->put_blob(blobs[0].make_put()));
  get_disk().set_conditions({.sync_error_probability = 1});
  EXPECT_ERROR(co_await store->put_blob(blobs[1].make_put()), ErrorCode::kIo);
  get_disk().set_conditions({});
  CO_ASSERT_OK(co_await open_store());
  CO_ASSERT_OK(co_await store->put_blob(blobs[1].make_put()));
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_OK(co_await verify_blobs(blobs));
}

}  // namespace
}  // namespace ridge::storage
