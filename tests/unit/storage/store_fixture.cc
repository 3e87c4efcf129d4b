#include "unit/storage/store_fixture.h"

#include <cstring>

#include "base/checksum.h"

namespace ridge::storage {

Bytes TestBlob::make_contents() const {
  const Buffer buffer(round_up(size, sizeof(uint64_t)));
  uint64_t state = to_integer(get_id()) * 0x9e3779b97f4a7c15 + size;
  for (size_t offset = 0; offset < size; offset += sizeof(state)) {
    state = state * 6364136223846793005 + 1442695040888963407;
    std::memcpy(buffer.data() + offset, &state, sizeof(state));
  }
  return buffer.share(0, size);
}

PutBlobRequest TestBlob::make_put(IoClass io_class) const {
  const Bytes contents = make_contents();
  return {get_id(), compute_checksum(contents.view()), 0, io_class, false, 0, contents};
}

ReadBlobRequest TestBlob::make_read(IoClass io_class) const {
  return {get_id(), compute_checksum(make_contents().view()), 0, io_class, 0, size};
}

std::vector<TestBlob> make_test_blobs(uint64_t count, uint32_t size, uint64_t first_number) {
  std::vector<TestBlob> blobs;
  blobs.reserve(count);
  for (uint64_t index = 0; index < count; ++index) blobs.push_back({first_number + index, size});
  return blobs;
}

Task<Status> StoreFixture::open_store() {
  store.reset();
  RIDGE_CO_ASSIGN(store, co_await BlobStore::open(options, kClusterId));
  co_return {};
}

Task<Status> StoreFixture::verify_blob(TestBlob blob, IoClass io_class) const {
  RIDGE_CO_ASSIGN(const ReadBlobReply reply, co_await store->read_blob(blob.make_read(io_class)));
  if (reply.data.flatten().view() != blob.make_contents().view() ||
      reply.checksum != compute_checksum(reply.data)) {
    co_return make_error(ErrorCode::kInternal, "blob number {} has wrong contents", blob.number);
  }
  co_return {};
}

Task<Status> StoreFixture::verify_blobs(std::span<const TestBlob> blobs) const {
  for (const TestBlob& blob : blobs) RIDGE_CO_TRY(co_await verify_blob(blob));
  co_return {};
}

Task<Status> StoreFixture::put_blobs(std::span<const TestBlob> blobs) const {
  for (const TestBlob& blob : blobs) RIDGE_CO_TRY(co_await store->put_blob(blob.make_put()));
  co_return {};
}

Task<Status> StoreFixture::put_blobs_concurrently(std::span<const TestBlob> blobs) const {
  std::vector<Task<Status>> puts;
  for (const TestBlob& blob : blobs) puts.push_back(store->put_blob(blob.make_put()));
  for (const Status& status : co_await when_all(std::move(puts))) RIDGE_CO_TRY(status);
  co_return {};
}

std::string StoreFixture::get_segment_path(TestBlob blob) const {
  return store->get_directory().get_segment_path(store->get_index().find_blob(blob.get_id())->segment_id);
}

Task<uint64_t> StoreFixture::measure_segment_files() const {
  const std::vector<SegmentId> segment_ids = *co_await store->get_directory().list_segments();
  uint64_t total_size = 0;
  for (const SegmentId segment_id : segment_ids) {
    if (const auto file = co_await store->get_directory().open_segment(segment_id))
      total_size += *(*file)->get_size();
  }
  co_return total_size;
}

Task<Status> StoreFixture::reopen_after_power_loss() {
  store.reset();
  get_disk().lose_power();
  return open_store();
}

void StoreFixture::corrupt_record(TestBlob blob, uint32_t offset_in_record) const {
  get_disk().corrupt_byte(get_segment_path(blob),
                          store->get_index().find_blob(blob.get_id())->offset + offset_in_record);
}

}  // namespace ridge::storage
