#include "storage/segment_appender.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "rpc/frame.h"

namespace ridge::storage {
namespace {

// A durable write that does not change the file's size writes less metadata (journal/050-append-path.md). So
// the file is extended ahead of the writes, by a hole. fallocate() gains no more
// (journal/364-small-file-cpu.md).
constexpr uint64_t kMinExtensionBytes = 4 * kMiB;
constexpr uint64_t kMaxExtensionBytes = 64 * kMiB;
constexpr size_t kMaxSealTaskCount = 2;

// A large new blob starts at a block boundary of the file. Compaction packs its records.
bool is_block_aligned(const NewRecord& record) {
  return !record.source && record.record.header.blob_size >= kMinAlignedAttachmentSize;
}

// Returns the length of the prefix of the blob that the disk takes from its present memory, without a copy.
uint64_t get_direct_size(const NewRecord& record) {
  const Bytes& slice = record.record.data.get_slices().front();
  if (!is_block_aligned(record) || reinterpret_cast<uintptr_t>(slice.data()) % kDiskBlockSize != 0) return 0;
  return round_down(slice.size(), kDiskBlockSize);
}

}  // namespace

uint64_t SegmentAppender::get_max_size(const NewRecord& record) {
  return get_record_size(record.record.header.blob_size) + (is_block_aligned(record) ? kDiskBlockSize : 0);
}

bool SegmentAppender::can_take_batch(uint64_t byte_count, uint64_t record_count) const {
  if (segment_) {
    // New blobs stay out of a file that is damaged or was removed.
    if (index_.get_segment(segment_->id).has_damage) return false;
    byte_count += segment_->end_offset;
    record_count += segment_->entries.size();
  }
  return record_count <= kMaxSegmentRecordCount &&
         round_up(byte_count, kDiskBlockSize) + get_footer_size(record_count) <=
             budget_.get_segment_size_limit();
}

Task<Status> SegmentAppender::create_segment(SegmentId segment_id, bool should_use_reserve) {
  if (should_use_reserve) RIDGE_CO_TRY(co_await directory_.move_reserve_to_segment(segment_id));
  Result<std::unique_ptr<DiskFile>> file = co_await directory_.open_segment(segment_id, true);
  if (!file) {
    directory_.record_write_status(file.error());
    co_return file.error();
  }
  segment_ = {.id = segment_id, .file = std::move(*file), .is_preallocated = should_use_reserve};
  index_.set_segment_size(segment_id, 0);
  co_return {};
}

// Takes the data of the records, and sets `offsets` to their positions in the file.
ByteChain SegmentAppender::encode_batch(std::span<NewRecord> records, std::vector<uint32_t>& offsets) const {
  uint64_t end_offset = segment_->end_offset;
  uint64_t direct_bytes = 0;
  offsets.reserve(records.size());
  for (const NewRecord& record : records) {
    const uint32_t blob_size = record.record.header.blob_size;
    const uint64_t data_offset =
        round_up(end_offset + get_header_size(blob_size), is_block_aligned(record) ? kDiskBlockSize : 1);
    offsets.push_back(data_offset - get_header_size(blob_size));
    end_offset = data_offset + blob_size;
    direct_bytes += get_direct_size(record);
  }

  // The buffer holds all bytes of the batch that are not written directly.
  const Buffer buffer = get_runtime().get_file_system().allocate_buffer(round_up(end_offset, kDiskBlockSize) -
                                                                        segment_->end_offset - direct_bytes);
  ByteChain contents;
  char* cursor = buffer.data();
  size_t shared_size = 0;
  end_offset = segment_->end_offset;
  for (size_t index = 0; index < records.size(); ++index) {
    Record& record = records[index].record;
    record.header.batch_offset = segment_->end_offset;
    cursor = std::fill_n(cursor, offsets[index] - end_offset, 0);
    cursor =
        encode_record_header(record.header, directory_.get_position(segment_->id, offsets[index]), cursor);
    end_offset = offsets[index] + get_record_size(record.header.blob_size);
    if (const uint64_t direct_size = get_direct_size(records[index]); direct_size > 0) {
      contents.append(buffer.share(shared_size, cursor - buffer.data() - shared_size));
      shared_size = cursor - buffer.data();
      contents.append(record.data.slice(0, direct_size));
      record.data = record.data.slice(direct_size, record.data.size() - direct_size);
    }
    record.data.copy_to(cursor);
    cursor += std::exchange(record.data, {}).size();
  }
  std::fill(cursor, buffer.data() + buffer.size(), 0);
  contents.append(buffer.share(shared_size, buffer.size() - shared_size));
  return contents;
}

Task<Status> SegmentAppender::write_batch(std::span<NewRecord> records) {
  std::vector<uint32_t> offsets;
  ByteChain contents = encode_batch(records, offsets);
  const uint64_t end_offset = segment_->end_offset + contents.size();
  Status status;
  if (segment_->end_offset == 0) {
    std::vector<Task<Status>> steps;
    steps.push_back(write_durably(std::move(contents)));
    steps.push_back(directory_.sync_names());
    for (const Status& step_status : co_await when_all(std::move(steps))) {
      directory_.record_write_status(step_status);
      if (!step_status) status = step_status;
    }
  } else {
    status = co_await write_durably(std::move(contents));
    directory_.record_write_status(status);
  }
  if (status) {
    status = co_await directory_.check_segment_identity(segment_->id, *segment_->file);
    directory_.record_write_status(status);
  }
  if (!status) {
    // What the file holds past its last durable batch is unknown, so it takes no more.
    co_await close_segment();
    co_return status;
  }
  for (size_t index = 0; index < records.size(); ++index) publish_record(records[index], offsets[index]);
  segment_->end_offset = end_offset;
  segment_->file_size = std::max(segment_->file_size, end_offset);
  index_.set_segment_size(segment_->id, end_offset + segment_->entries.size() * kFooterEntrySize);
  co_return {};
}

Task<Status> SegmentAppender::write_durably(ByteChain contents) {
  burst_byte_count_ += contents.size();
  const uint64_t required_size = segment_->end_offset + contents.size();
  if (required_size > segment_->file_size && !segment_->is_preallocated) co_await extend_file(required_size);
  if (RIDGE_IS_BUG_PLANTED("acknowledge-before-sync"))
    co_return co_await segment_->file->write(segment_->end_offset, contents);
  co_return co_await segment_->file->write_durably(segment_->end_offset, std::move(contents));
}

Task<> SegmentAppender::extend_file(uint64_t required_size) {
  const uint64_t step = std::min(std::clamp(burst_byte_count_ / 4, kMinExtensionBytes, kMaxExtensionBytes),
                                 budget_.get_extension_limit());
  const uint64_t size =
      round_down(std::min(required_size + step, budget_.get_segment_size_limit()), kDiskBlockSize);
  if (size <= required_size) co_return;
  // If it fails, the write extends the file or reports the cause.
  if (co_await segment_->file->truncate(size)) segment_->file_size = size;
}

Task<> SegmentAppender::trim_file() {
  burst_byte_count_ = 0;
  if (!segment_ || segment_->is_preallocated || segment_->file_size == segment_->end_offset ||
      directory_.get_write_failure())
    co_return;
  directory_.record_write_status(co_await segment_->file->truncate(segment_->end_offset));
  segment_->file_size = segment_->end_offset;
}

void SegmentAppender::publish_record(const NewRecord& record, uint32_t offset) {
  const RecordHeader& header = record.record.header;
  const uint32_t checksum = header.get_blob_checksum();
  segment_->entries.push_back({header.blob_id, offset, header.blob_size, checksum});
  const bool is_obsolete = record.source && !index_.is_current({header.blob_id, *record.source});
  if (!is_obsolete)
    index_.insert_blob({header.blob_id, {segment_->id, offset, header.blob_size, false, checksum}});
  if (!record.source || is_obsolete) index_.get_segment(segment_->id).is_compaction_output = false;
}

Task<> SegmentAppender::close_segment() {
  co_await seal_tasks_.join(kMaxSealTaskCount - 1);
  OpenSegment segment = *std::exchange(segment_, std::nullopt);
  index_.get_segment(segment.id).state = SegmentState::kSealing;
  if (!directory_.get_write_failure()) seal_tasks_.spawn(seal_segment(std::move(segment)));
}

// The footer lists deleted blobs too. Otherwise a recovery that had to scan this segment could rely on a
// record, and remove its other copy, although the next recovery would not find it.
Task<> SegmentAppender::seal_segment(OpenSegment segment) {
  const Result<uint64_t> size = co_await write_footer(
      *segment.file, segment.entries, directory_.get_position(segment.id, segment.end_offset));
  if (!size) directory_.record_write_status(size.error());
  index_.get_segment(segment.id).state = SegmentState::kSealed;
  index_.set_segment_size(segment.id, size ? *size : segment.end_offset);
}

Task<Result<uint64_t>> write_footer(DiskFile& file, std::span<const FooterEntry> entries,
                                    DiskPosition end_position) {
  const Bytes footer = encode_footer(entries, end_position);
  const Status write_status = co_await file.write(end_position.offset, footer);
  if (!write_status.has_error_code(ErrorCode::kNoSpace)) RIDGE_CO_TRY(write_status);
  const uint64_t size = end_position.offset + (write_status ? footer.size() : 0);
  Status status = co_await file.truncate(size);
  if (status) status = co_await file.sync();
  if (!status.has_error_code(ErrorCode::kNoSpace)) RIDGE_CO_TRY(status);
  co_return size;
}

}  // namespace ridge::storage
