#pragma once

#include <memory>
#include <vector>

#include "runtime/task_group.h"
#include "storage/blob_reader.h"

namespace ridge::storage {

// Merges the resync reads of one event loop iteration into one disk read for each run of adjacent blobs.
// Resync follows the order of writing, so most small blobs have such neighbours.
class ReadCoalescer {
 public:
  // A larger blob gains nothing from a shared read.
  static constexpr uint32_t kMaxCoalescedBlobSize = 256 * kKiB;

  ReadCoalescer(BlobReader& reader, const BlobIndex& index) : reader_(reader), index_(index) {}

  // Returns what BlobReader::read_blob() does for the whole blob.
  Task<Result<Record>> read_blob(BlobId blob_id);

 private:
  struct Request {
    IndexedBlob blob;
    Result<Record> record = Error{};
    Event completed;
  };
  // Shared, because a caller can be cancelled during the read.
  using RequestList = std::vector<std::shared_ptr<Request>>;

  Task<> start_pending_reads();
  Task<> read_run(RequestList requests);

  BlobReader& reader_;
  const BlobIndex& index_;
  RequestList pending_requests_;
  TaskGroup tasks_;
};

}  // namespace ridge::storage
