#include "storage/read_coalescer.h"

#include <algorithm>

namespace ridge::storage {
namespace {

// Covers the padding between two write batches.
constexpr uint64_t kMaxGapSize = 16 * kKiB;
constexpr uint64_t kMaxReadSize = 512 * kKiB;

bool is_adjacent(const BlobLocation& previous, const BlobLocation& next) {
  return previous.segment_id == next.segment_id && next.offset <= previous.get_end_offset() + kMaxGapSize;
}

}  // namespace

Task<Result<Record>> ReadCoalescer::read_blob(BlobId blob_id) {
  const std::optional<BlobLocation> location = index_.find_blob(blob_id);
  if (!location) co_return make_missing_blob_error(blob_id);
  const auto request = std::make_shared<Request>();
  request->blob = {blob_id, *location};
  pending_requests_.push_back(request);
  if (pending_requests_.size() == 1) tasks_.spawn(start_pending_reads());
  co_await request->completed.wait();
  co_return std::move(request->record);
}

Task<> ReadCoalescer::start_pending_reads() {
  co_await yield_now();
  RequestList requests = std::exchange(pending_requests_, {});
  std::ranges::stable_sort(requests, {}, [](const std::shared_ptr<Request>& request) {
    return std::pair(request->blob.location.segment_id, request->blob.location.offset);
  });
  RequestList run;
  for (std::shared_ptr<Request>& request : requests) {
    if (!run.empty() && !is_adjacent(run.back()->blob.location, request->blob.location))
      tasks_.spawn(read_run(std::exchange(run, {})));
    run.push_back(std::move(request));
  }
  tasks_.spawn(read_run(std::move(run)));
}

Task<> ReadCoalescer::read_run(RequestList requests) {
  std::vector<IndexedBlob> blobs;
  blobs.reserve(requests.size());
  for (const std::shared_ptr<Request>& request : requests) blobs.push_back(request->blob);
  auto request = requests.begin();
  for (std::span<const IndexedBlob> unread_blobs = blobs; !unread_blobs.empty();) {
    std::vector<Result<Record>> records =
        co_await reader_.read_group(take_read_group(unread_blobs, kMaxReadSize), DiskClass::kResync);
    for (Result<Record>& record : records) {
      (*request)->record = std::move(record);
      (*request++)->completed.set();
    }
  }
}

}  // namespace ridge::storage
