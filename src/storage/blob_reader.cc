#include "storage/blob_reader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "runtime/task_group.h"
#include "storage/recovery.h"

namespace ridge::storage {
namespace {

constexpr size_t kMaxGroupBlobCount = 4096;
// Up to this many unrequested bytes between a header and the data cost less than a second read.
constexpr uint32_t kMaxSkippedSize = 32 * kKiB;
constexpr int kMaxAttemptCount = 2;
// A scan of an index of up to this many blobs costs less than the read of a footer. So does one of this many
// times the segment's blobs, because a lookup costs that much more than a step of the scan.
constexpr size_t kMaxScannedBlobCount = RIDGE_STEP_SIZE(16384);
constexpr size_t kLookupCostFactor = 16;
// Index lookups in one iteration of the event loop.
constexpr size_t kLookupStepSize = 4096;

}  // namespace

Task<Result<Record>> BlobReader::read_blob(BlobId blob_id, DiskClass disk_class, uint32_t offset,
                                           uint32_t length, FlowId flow_id) {
  for (int failure_count = 0;;) {
    const std::optional<BlobLocation> location = index_.find_blob(blob_id);
    if (!location) co_return make_missing_blob_error(blob_id);
    const IndexedBlob blob{blob_id, *location};
    const uint32_t start = std::min<uint32_t>(offset, location->blob_size);
    const uint32_t size = std::min<uint32_t>(length, location->blob_size - start);

    const DiskScheduler::Permit permit =
        co_await acquire_permit(disk_class, {location->segment_id, location->offset + start, size}, flow_id);
    const Result<std::shared_ptr<DiskFile>> file = co_await directory_.get_segment(location->segment_id);
    if (!index_.is_current(blob)) continue;
    if (file.has_error_code(ErrorCode::kNotFound))
      co_return report_damage(blob, {ErrorCode::kCorrupt, "the segment file is missing"});
    // A lack of descriptors says nothing about the blob.
    if (file.has_error_code(ErrorCode::kBusy)) co_return Error{ErrorCode::kIo, file.error().message};

    Result<Record> record = file ? Error{} : file.error();
    if (file) record = co_await read_location(**file, blob, start, size);
    if (record) {
      if (location->is_damaged && size == location->blob_size) index_.set_damaged(blob, false);
      co_return record;
    }
    if (index_.is_current(blob) && ++failure_count == kMaxAttemptCount)
      co_return report_damage(blob, record.error());
  }
}

Task<DiskScheduler::Permit> BlobReader::acquire_permit(DiskClass disk_class, SegmentExtent extent,
                                                       FlowId flow_id) {
  // Concurrent opens end in any order, which would undo the order of a sweep. The read reports a failure.
  if (scheduler_.uses_sweeps(disk_class)) std::ignore = co_await directory_.get_segment(extent.segment_id);
  co_return co_await scheduler_.acquire_extent_read(disk_class, extent, flow_id);
}

Task<Result<Record>> BlobReader::read_location(DiskFile& file, IndexedBlob blob, uint32_t offset,
                                               uint32_t length) {
  const BlobLocation& location = blob.location;
  const uint32_t header_size = get_header_size(location.blob_size);
  const uint32_t start = round_down(offset, kChecksumBlockSize);
  const uint32_t end = std::min<uint64_t>(round_up(offset + length, kChecksumBlockSize), location.blob_size);
  Bytes header_bytes;
  Bytes data;
  if (start <= kMaxSkippedSize) {
    RIDGE_CO_ASSIGN(header_bytes, co_await read_unaligned(file, location.offset, header_size + end));
    data = header_bytes.slice(header_size + start, end - start);
  } else {
    std::vector<Task<Result<Bytes>>> reads;
    reads.push_back(read_unaligned(file, location.offset, header_size));
    reads.push_back(read_unaligned(file, location.offset + header_size + start, end - start));
    std::vector<Result<Bytes>> results = co_await when_all(std::move(reads));
    RIDGE_CO_ASSIGN(header_bytes, std::move(results[0]));
    RIDGE_CO_ASSIGN(data, std::move(results[1]));
  }
  Result<Record> record = Error{};
  co_await run_bulk_work(data.size(),
                         [&] { record = verify_record(blob, header_bytes.view(), start, data); });
  if (record) record->data = record->data.slice(offset - start, length);
  co_return record;
}

Result<Record> BlobReader::verify_record(const IndexedBlob& blob, std::string_view header_bytes,
                                         uint32_t data_offset, Bytes data) const {
  const BlobLocation& location = blob.location;
  std::optional<RecordHeader> header =
      decode_record_header(header_bytes, directory_.get_position(location.segment_id, location.offset));
  if (!header || header->blob_id != blob.blob_id || header->blob_size != location.blob_size ||
      header->get_blob_checksum() != location.checksum) {
    return Error{ErrorCode::kCorrupt, "the record header does not match its checksum"};
  }
  if (!verify_blocks(*header, data_offset / kChecksumBlockSize, data.view()) &&
      !RIDGE_IS_BUG_PLANTED("no-checksum-on-read"))
    return Error{ErrorCode::kCorrupt, "a block does not match its checksum"};
  return Record{std::move(*header), std::move(data)};
}

Error BlobReader::report_damage(const IndexedBlob& blob, const Error& cause) {
  RIDGE_RECORD_BRANCH("damaged blob found");
  Error error = make_error(cause.code == ErrorCode::kCorrupt ? ErrorCode::kCorrupt : ErrorCode::kIo,
                           "blob {} at offset {} of {} is damaged: {}", blob.blob_id, blob.location.offset,
                           directory_.get_segment_path(blob.location.segment_id), cause.message);
  if (index_.set_damaged(blob, true)) spdlog::warn("{}", error.message);
  return error;
}

Task<std::vector<Result<Record>>> BlobReader::read_group(std::span<const IndexedBlob> blobs,
                                                         DiskClass disk_class) {
  const BlobLocation& first = blobs.front().location;
  const uint64_t length = blobs.back().location.get_end_offset() - first.offset;
  Result<Bytes> contents = Error{};
  {
    const DiskScheduler::Permit permit =
        co_await acquire_permit(disk_class, {first.segment_id, first.offset, length});
    if (const Result<std::shared_ptr<DiskFile>> file = co_await directory_.get_segment(first.segment_id))
      contents = co_await read_unaligned(**file, first.offset, length);
  }

  std::vector<Result<Record>> records;
  records.reserve(blobs.size());
  for (const IndexedBlob& blob : blobs) {
    Result<Record> record = Error{};
    if (contents) {
      const uint32_t offset = blob.location.offset - first.offset;
      const uint32_t blob_size = blob.location.blob_size;
      record = verify_record(blob, contents->view().substr(offset), 0,
                             contents->slice(offset + get_header_size(blob_size), blob_size));
    }
    if (record)
      index_.set_damaged(blob, false);
    else
      record = co_await read_blob(blob.blob_id, disk_class);
    records.push_back(std::move(record));
  }
  co_return records;
}

Task<std::optional<std::vector<FooterEntry>>> BlobReader::read_entries(SegmentId segment_id,
                                                                       DiskClass disk_class) {
  const SegmentInfo& segment = index_.get_segments().at(segment_id);
  if (segment.state != SegmentState::kSealed ||
      index_.get_blobs().size() <= std::max(kMaxScannedBlobCount, kLookupCostFactor * segment.blob_count))
    co_return std::nullopt;
  const uint64_t file_size = std::min(segment.stored_bytes, kMaxSegmentSize);
  const DiskScheduler::Permit permit =
      co_await scheduler_.acquire_read(disk_class, get_footer_size(segment.blob_count));
  const Result<std::shared_ptr<DiskFile>> file = co_await directory_.get_segment(segment_id);
  if (!file) co_return std::nullopt;
  co_return co_await read_footer(**file, directory_.get_position(segment_id, file_size));
}

Task<std::vector<IndexedBlob>> BlobReader::list_segment_blobs(SegmentId segment_id, DiskClass disk_class) {
  const std::optional<std::vector<FooterEntry>> entries = co_await read_entries(segment_id, disk_class);
  if (!entries) co_return co_await index_.list_segment_blobs(segment_id);
  RIDGE_RECORD_BRANCH("segment listed from its footer");
  std::vector<IndexedBlob> blobs;
  size_t lookup_count = 0;
  for (const FooterEntry& entry : *entries) {
    if (++lookup_count % kLookupStepSize == 0) co_await yield_now();
    const std::optional<BlobLocation> location = index_.find_blob(entry.blob_id);
    if (location && location->segment_id == segment_id && location->offset == entry.offset)
      blobs.push_back({entry.blob_id, *location});
  }
  co_return blobs;
}

std::span<const IndexedBlob> take_read_group(std::span<const IndexedBlob>& blobs, uint64_t max_span) {
  size_t count = 1;
  while (count < std::min(blobs.size(), kMaxGroupBlobCount) &&
         blobs[count].location.get_end_offset() - blobs.front().location.offset <= max_span) {
    ++count;
  }
  return std::exchange(blobs, blobs.subspan(count)).first(count);
}

Error make_missing_blob_error(BlobId blob_id) {
  return make_error(ErrorCode::kNotFound, "blob {} does not exist", blob_id);
}

}  // namespace ridge::storage
