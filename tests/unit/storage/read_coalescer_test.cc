#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

struct CoalescedReads : StoreFixture {
  Task<std::vector<Result<ReadBlobReply>>> read_concurrently(std::span<const TestBlob> blobs) const {
    std::vector<Task<Result<ReadBlobReply>>> reads;
    for (const TestBlob& blob : blobs) reads.push_back(store->read_blob(blob.make_read(IoClass::kResync)));
    return when_all(std::move(reads));
  }
};

SIMULATION_TEST_F(CoalescedReads, AdjacentBlobsShareOneBuffer) {
  CO_ASSERT_OK(co_await open_store());
  std::vector<TestBlob> blobs = make_test_blobs(20, 10'001);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  blobs.push_back(blobs[7]);
  std::ranges::shuffle(blobs, get_runtime().get_random());
  const std::vector<Result<ReadBlobReply>> replies = co_await read_concurrently(blobs);
  std::set<uintptr_t> base_addresses;
  for (size_t index = 0; index < blobs.size(); ++index) {
    CO_ASSERT_OK(replies[index]);
    const Bytes data = replies[index]->data.flatten();
    EXPECT_EQ(data.view(), blobs[index].make_contents().view());
    base_addresses.insert(reinterpret_cast<uintptr_t>(data.view().data()) -
                          store->get_index().find_blob(blobs[index].get_id())->offset);
  }
  EXPECT_EQ(base_addresses.size(), 1);
}

SIMULATION_TEST_F(CoalescedReads, DamageFailsOnlyItsOwnBlob) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(40, 100'000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  corrupt_record(blobs[13], 50'000);
  const std::vector<Result<ReadBlobReply>> replies = co_await read_concurrently(blobs);
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (index == 13) {
      EXPECT_ERROR(replies[index], ErrorCode::kCorrupt);
    } else {
      CO_ASSERT_OK(replies[index]);
      EXPECT_EQ(replies[index]->data.to_string(), blobs[index].make_contents().view());
    }
  }
}

SIMULATION_TEST_F(CoalescedReads, CancelledReadDoesNotAffectItsNeighbour) {
  CO_ASSERT_OK(co_await open_store());
  const std::vector<TestBlob> blobs = make_test_blobs(2, 1000);
  CO_ASSERT_OK(co_await put_blobs(blobs));
  const auto read_until_cancelled = [](BlobStore& blob_store, TestBlob blob) -> Task<> {
    std::ignore = co_await blob_store.read_blob(blob.make_read(IoClass::kResync));
    ADD_FAILURE() << "the read was not cancelled";
  };
  TaskGroup().spawn(read_until_cancelled(*store, blobs[0]));
  EXPECT_OK(co_await verify_blob(blobs[1], IoClass::kResync));
}

}  // namespace
}  // namespace ridge::storage
