#include "base/checksum.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Requests = StoreFixture;

SIMULATION_TEST_F(Requests, ReadsEveryKindOfRange) {
  CO_ASSERT_OK(co_await open_store());
  for (const uint32_t size : {1U, 4096U, kChecksumBlockSize, kChecksumBlockSize + 1, 470000U, kMaxBlobSize}) {
    const TestBlob blob{size, size};
    CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
    EXPECT_OK(co_await verify_blob(blob));
    const Bytes contents = blob.make_contents();
    ReadBlobRequest request = blob.make_read();
    for (int round = 0; round < 30; ++round) {
      request.offset = round == 0 ? size - 1 : get_runtime().get_random()() % size;
      request.length = 1 + get_runtime().get_random()() % std::min(size - request.offset, 100000U);
      CO_ASSERT_ASSIGN(const ReadBlobReply reply, co_await store->read_blob(request));
      EXPECT_TRUE(reply.data.to_string() == contents.view().substr(request.offset, request.length));
      EXPECT_EQ(reply.checksum, compute_checksum(reply.data));
    }
  }
}

SIMULATION_TEST_F(Requests, RejectsBadPuts) {
  CO_ASSERT_OK(co_await open_store());
  EXPECT_ERROR(co_await store->put_blob(TestBlob(1, 0).make_put()), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(co_await store->put_blob(TestBlob(1, kMaxBlobSize + 1).make_put()),
               ErrorCode::kInvalidArgument);
  PutBlobRequest oversized_request = TestBlob(1, 10).make_put();
  oversized_request.redundancy_bytes = UINT64_MAX;
  EXPECT_ERROR(co_await store->put_blob(oversized_request), ErrorCode::kInvalidArgument);
  PutBlobRequest request = TestBlob(1, 10).make_put();
  ++request.checksum;
  EXPECT_ERROR(co_await store->put_blob(request), ErrorCode::kCorrupt);
  EXPECT_EQ(store->get_status().stored_bytes, 0);
}

SIMULATION_TEST_F(Requests, RejectsBadReadsWithoutReportingDamage) {
  CO_ASSERT_OK(co_await open_store());
  const TestBlob blob{1, 1000};
  EXPECT_ERROR(co_await verify_blob(blob), ErrorCode::kNotFound);
  // With a reservation, which must not make the cache skip the comparison of the unit set id.
  PutBlobRequest put = blob.make_put();
  put.should_cache = true;
  put.unit_set_id = 42;
  CO_ASSERT_OK(co_await store->put_blob(put));
  const uint32_t checksum = put.checksum;
  const auto read_blob = [&](uint32_t expected_checksum, uint64_t set_id, uint32_t offset, uint32_t length) {
    return store->read_blob({blob.get_id(), expected_checksum, set_id, IoClass::kClient, offset, length});
  };
  EXPECT_OK(co_await read_blob(checksum, 42, 0, 1000));
  EXPECT_ERROR(co_await read_blob(checksum, 0, 0, 1000), ErrorCode::kCorrupt);
  EXPECT_ERROR(co_await read_blob(checksum, 43, 0, 1000), ErrorCode::kCorrupt);
  EXPECT_ERROR(co_await read_blob(checksum + 1, 42, 0, 1000), ErrorCode::kCorrupt);
  EXPECT_ERROR(co_await read_blob(checksum, 42, 1, 1000), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(co_await read_blob(checksum, 42, UINT32_MAX, 2), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(co_await read_blob(checksum, 42, 0, 0), ErrorCode::kInvalidArgument);
  EXPECT_EQ(store->get_status().damage_sequence, 0);
}

SIMULATION_TEST_F(Requests, RetriedPutIsStoredOnceAndOtherContentsAreRefused) {
  CO_ASSERT_OK(co_await open_store());
  const TestBlob blob{1, 100000};
  CO_ASSERT_OK(co_await put_blobs_concurrently(std::vector(3, blob)));
  EXPECT_LT(store->get_status().stored_bytes, 2 * blob.size);
  EXPECT_ERROR(co_await store->put_blob(TestBlob(1, 99999).make_put()), ErrorCode::kAlreadyExists);
  PutBlobRequest other_parity = blob.make_put();
  other_parity.unit_set_id = 1;
  EXPECT_ERROR(co_await store->put_blob(other_parity), ErrorCode::kAlreadyExists);
  EXPECT_OK(co_await verify_blob(blob));
}

SIMULATION_TEST_F(Requests, ConcurrentPutsArePackedIntoOneBatch) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(1000, 100);
  CO_ASSERT_OK(co_await put_blobs_concurrently(blobs));
  EXPECT_LT(store->get_status().stored_bytes, blobs.size() * get_stored_size(100) + kDiskBlockSize);
  EXPECT_OK(co_await verify_blobs(blobs));
}

SIMULATION_TEST_F(Requests, ListsChecksAndDeletes) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(4, 500);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  store->delete_blob(blobs[1].get_id());
  store->delete_blob(blobs[1].get_id());
  EXPECT_ERROR(co_await verify_blob(blobs[1]), ErrorCode::kNotFound);
  EXPECT_THAT((co_await store->check_blobs({{blobs[0].get_id(), blobs[1].get_id()}}))->missing_blob_ids,
              ElementsAre(blobs[1].get_id()));
  EXPECT_EQ(store->list_blobs({}).blobs.size(), 3);
  const ListBlobsReply page = store->list_blobs({blobs[1].get_id(), 1});
  CO_ASSERT_EQ(page.blobs.size(), 1);
  EXPECT_EQ(page.blobs[0].blob_id, blobs[2].get_id());
  EXPECT_EQ(page.blobs[0].size, 500);
  EXPECT_EQ(page.blobs[0].checksum, blobs[2].make_put().checksum);
  EXPECT_EQ(store->get_status().live_bytes, 1500);
}

SIMULATION_TEST_F(Requests, CorruptionIsReportedAndARetriedPutRepairsIt) {
  CO_ASSERT_OK(co_await open_store());
  const TestBlob blob{1, 200000};
  CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
  corrupt_record(blob, 150000);
  ReadBlobRequest intact_range = blob.make_read();
  intact_range.length = 1000;
  EXPECT_OK(co_await store->read_blob(intact_range));
  EXPECT_THAT((co_await store->check_blobs({{blob.get_id()}}))->missing_blob_ids, IsEmpty());

  EXPECT_ERROR(co_await verify_blob(blob), ErrorCode::kCorrupt);
  EXPECT_ERROR(co_await verify_blob(blob), ErrorCode::kCorrupt);
  EXPECT_OK(co_await store->read_blob(intact_range));
  EXPECT_EQ(store->get_status().damage_sequence, 1);
  EXPECT_THAT((co_await store->check_blobs({{blob.get_id()}}))->missing_blob_ids, ElementsAre(blob.get_id()));

  CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
  EXPECT_EQ(store->get_status().damage_sequence, 2);
  EXPECT_OK(co_await verify_blob(blob));
}

SIMULATION_TEST_F(Requests, BlobIsMissingOnlyWhileItsReadsFail) {
  CO_ASSERT_OK(co_await open_store());
  const TestBlob blob{1, 1000};
  CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
  get_disk().set_conditions({.read_error_probability = 1});
  EXPECT_THAT((co_await store->check_blobs({{blob.get_id()}, true}))->missing_blob_ids,
              ElementsAre(blob.get_id()));
  EXPECT_ERROR(co_await verify_blob(blob), ErrorCode::kIo);
  get_disk().set_conditions({});
  EXPECT_OK(co_await verify_blob(blob));
  EXPECT_THAT((co_await store->check_blobs({{blob.get_id()}}))->missing_blob_ids, IsEmpty());
  EXPECT_EQ(store->get_status().damage_sequence, 2);
}

SIMULATION_TEST_F(Requests, AlignedBlobsInParallelBatchesSurviveAPowerLoss) {
  CO_ASSERT_OK(co_await open_store());
  std::vector<TestBlob> blobs;
  for (int count = 0; count < 4; ++count) {
    blobs.emplace_back(blobs.size(), 3 * kMiB);
    CO_ASSERT_OK(co_await store->put_blob(blobs.back().make_put()));
  }
  const size_t segment_count = store->get_index().get_segments().size();
  std::vector<Task<Status>> puts;
  for (int round = 0; round < 5; ++round) {
    for (const uint32_t size : {262144, 262144, 7, 300001, 1048575, 5000}) {
      PutBlobRequest request = blobs.emplace_back(blobs.size(), size).make_put();
      const Buffer buffer(size, kDiskBlockSize);
      request.data.copy_to(buffer.data());
      request.data = buffer.share();
      puts.push_back(store->put_blob(std::move(request)));
    }
  }
  for (const Status& status : co_await when_all(std::move(puts))) CO_ASSERT_OK(status);
  EXPECT_GT(store->get_index().get_segments().size(), segment_count);
  EXPECT_OK(co_await verify_blobs(blobs));
  CO_ASSERT_OK(co_await reopen_after_power_loss());
  EXPECT_OK(co_await verify_blobs(blobs));
}

SIMULATION_TEST_F(Requests, SlowDiskGetsOneBatchAtATimeAfterAFewFastOnes) {
  CO_ASSERT_OK(co_await open_store());
  std::vector<TestBlob> blobs = {{0, 100}, {1, 3 * kMiB}};
  for (const TestBlob& blob : blobs) CO_ASSERT_OK(co_await store->put_blob(blob.make_put()));
  get_disk().set_conditions({.bytes_per_second = 4 * kMiB});
  std::vector<Task<Status>> puts;
  while (puts.size() < 24)
    puts.push_back(store->put_blob(blobs.emplace_back(blobs.size(), 512 * kKiB).make_put()));
  for (const Status& status : co_await when_all(std::move(puts))) CO_ASSERT_OK(status);
  // Each parallel batch would have its own segment.
  EXPECT_EQ(store->get_index().get_segments().size(), 1);
}

SIMULATION_TEST_F(Requests, FailedWriteOrSyncStopsWritesButNotReads) {
  const std::vector<TestBlob> blobs = make_test_blobs(3, 1000);
  for (const DiskConditions& conditions :
       {DiskConditions{.write_error_probability = 1}, DiskConditions{.sync_error_probability = 1}}) {
    store.reset();
    get_disk().wipe();
    CO_ASSERT_OK(co_await open_store());
    CO_ASSERT_OK(co_await store->put_blob(blobs[0].make_put()));
    get_disk().set_conditions(conditions);
    EXPECT_ERROR(co_await store->put_blob(blobs[1].make_put()), ErrorCode::kIo);
    get_disk().set_conditions({});
    EXPECT_ERROR(co_await store->put_blob(blobs[2].make_put()), ErrorCode::kIo);
    EXPECT_THAT(store->get_status().write_failure, HasSubstr("/target"));
    EXPECT_EQ(store->get_status().available_bytes, 0);
    EXPECT_OK(co_await verify_blob(blobs[0]));
    EXPECT_ERROR(co_await verify_blob(blobs[1]), ErrorCode::kNotFound);
    CO_ASSERT_OK(co_await open_store());
    EXPECT_OK(co_await put_blobs(blobs));
  }
}

}  // namespace
}  // namespace ridge::storage
