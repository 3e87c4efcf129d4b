#pragma once

#include <memory>
#include <span>
#include <string>

#include "storage/blob_store.h"
#include "support/simulation_test.h"

namespace ridge::storage {

inline constexpr uint64_t kClusterId = 77;

// A blob whose contents follow from its number and size.
struct TestBlob {
  BlobId get_id() const { return make_blob_id(make_grant_id(shard_id, 1), number); }
  Bytes make_contents() const;
  PutBlobRequest make_put(IoClass io_class = IoClass::kClient) const;
  // For the whole blob.
  ReadBlobRequest make_read(IoClass io_class = IoClass::kClient) const;

  uint64_t number = 0;
  uint32_t size = 0;
  ShardId shard_id{1};
};

std::vector<TestBlob> make_test_blobs(uint64_t count, uint32_t size, uint64_t first_number = 0);

// Runs one BlobStore in the calling process, on the real or the simulated runtime.
struct StoreFixture {
  // Closes an open store first, as a process crash would.
  Task<Status> open_store();
  // Fails with kInternal if a read succeeds with wrong bytes.
  Task<Status> verify_blob(TestBlob blob, IoClass io_class = IoClass::kClient) const;
  Task<Status> verify_blobs(std::span<const TestBlob> blobs) const;
  // One after the other, so that each is a batch.
  Task<Status> put_blobs(std::span<const TestBlob> blobs) const;
  Task<Status> put_blobs_concurrently(std::span<const TestBlob> blobs) const;
  std::string get_segment_path(TestBlob blob) const;
  // The sum of the sizes of the segment files.
  Task<uint64_t> measure_segment_files() const;

  // For the simulated runtime only.
  static SimulatedDisk& get_disk() { return get_simulator().get_host("test").get_disk(); }
  Task<Status> reopen_after_power_loss();
  void corrupt_record(TestBlob blob, uint32_t offset_in_record) const;

  TargetOptions options{.directory = "/target"};
  std::unique_ptr<BlobStore> store;
};

}  // namespace ridge::storage
