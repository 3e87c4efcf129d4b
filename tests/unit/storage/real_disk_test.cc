#include <absl/cleanup/cleanup.h>

#include <cstdlib>
#include <filesystem>

#include "runtime/real/real_runtime.h"
#include "unit/storage/store_fixture.h"

namespace ridge::storage {
namespace {

Task<> write_compact_and_reopen(std::string directory) {
  StoreFixture fixture{.options = {.directory = directory, .capacity_bytes = 64 * kMiB}};
  std::vector<TestBlob> blobs;
  blobs.reserve(400);
  for (uint32_t number = 0; number < 400; ++number) blobs.push_back({number, 1 + number * 211});
  CO_ASSERT_OK(co_await fixture.open_store());
  EXPECT_ERROR(co_await BlobStore::open(fixture.options, kClusterId), ErrorCode::kWouldBlock);
  CO_ASSERT_OK(co_await fixture.put_blobs_concurrently(blobs));
  CO_ASSERT_OK(co_await fixture.open_store());
  EXPECT_OK(co_await fixture.verify_blobs(blobs));

  const auto is_garbage = [](const TestBlob& blob) { return blob.number % 10 != 0; };
  for (const TestBlob& blob : blobs) {
    if (is_garbage(blob)) fixture.store->delete_blob(blob.get_id());
  }
  std::erase_if(blobs, is_garbage);
  const uint64_t max_stored_bytes = fixture.store->get_status().live_bytes * 11 / 10;
  EXPECT_TRUE(
      co_await wait_until([&] { return fixture.store->get_status().stored_bytes <= max_stored_bytes; }));
  CO_ASSERT_OK(co_await fixture.open_store());
  EXPECT_LE(co_await fixture.measure_segment_files(), max_stored_bytes);
  EXPECT_OK(co_await fixture.verify_blobs(blobs));
}

TEST(RealDisk, WritesCompactsAndReopensWithAndWithoutIoUring) {
  for (const bool is_io_uring_enabled : {true, false}) {
    std::string directory = testing::TempDir() + "ridge-storage-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
    RealRuntime({.is_io_uring_enabled = is_io_uring_enabled}).run(write_compact_and_reopen(directory));
  }
}

}  // namespace
}  // namespace ridge::storage
