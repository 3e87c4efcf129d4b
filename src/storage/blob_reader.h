#pragma once

#include <span>
#include <vector>

#include "storage/blob_index.h"
#include "storage/disk_scheduler.h"
#include "storage/target_directory.h"

namespace ridge::storage {

// Reads verified bytes from the disk, and keeps BlobLocation::is_damaged up to date.
class BlobReader {
 public:
  BlobReader(TargetDirectory& directory, BlobIndex& index, DiskScheduler& scheduler)
      : directory_(directory), index_(index), scheduler_(scheduler) {}

  // Returns the header and the part of the range that lies inside the blob. It follows a blob that moves, and
  // reads twice before it reports damage. Errors: kNotFound; kCorrupt; kIo.
  Task<Result<Record>> read_blob(BlobId blob_id, DiskClass disk_class, uint32_t offset = 0,
                                 uint32_t length = kMaxBlobSize, FlowId flow_id = {});

  // Returns what read_blob() would for each of `blobs`, a result of take_read_group(), usually with one read.
  Task<std::vector<Result<Record>>> read_group(std::span<const IndexedBlob> blobs, DiskClass disk_class);

  // Returns what BlobIndex::list_segment_blobs() does. Its cost follows the segment's size and not that of
  // the index, unless the segment has no readable footer.
  Task<std::vector<IndexedBlob>> list_segment_blobs(SegmentId segment_id, DiskClass disk_class);

 private:
  Task<DiskScheduler::Permit> acquire_permit(DiskClass disk_class, SegmentExtent extent, FlowId flow_id = {});
  Task<std::optional<std::vector<FooterEntry>>> read_entries(SegmentId segment_id, DiskClass disk_class);
  Task<Result<Record>> read_location(DiskFile& file, IndexedBlob blob, uint32_t offset, uint32_t length);
  Result<Record> verify_record(const IndexedBlob& blob, std::string_view header_bytes, uint32_t data_offset,
                               Bytes data) const;
  Error report_damage(const IndexedBlob& blob, const Error& cause);

  TargetDirectory& directory_;
  BlobIndex& index_;
  DiskScheduler& scheduler_;
};

// Removes and returns a non-empty prefix of neighbouring blobs. `blobs` is from list_segment_blobs().
std::span<const IndexedBlob> take_read_group(std::span<const IndexedBlob>& blobs, uint64_t max_span);

Error make_missing_blob_error(BlobId blob_id);

}  // namespace ridge::storage
