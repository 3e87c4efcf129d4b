#include "storage/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "runtime/task_group.h"
#include "storage/segment_appender.h"

namespace ridge::storage {
namespace {

constexpr size_t kMaxConcurrentSegmentCount = 8;
constexpr uint64_t kMinScanWindowSize = 1 * kMiB;
// Most footers fit in the first read.
constexpr uint64_t kMinFooterReadSize = 64 * kKiB;

// Only rotating disks have very large segments, and each read there may cost a seek.
uint64_t get_scan_window_size(uint64_t file_size) { return std::max(kMinScanWindowSize, file_size / 256); }

// It covers the entries of blobs of 256 KiB and more.
uint64_t get_footer_read_size(uint64_t file_size) {
  return std::max(kMinFooterReadSize, get_footer_size(file_size / (256 * kKiB)));
}

// Finds the intact records of a segment file.
class SegmentScanner {
 public:
  SegmentScanner(DiskFile& file, DiskPosition file_end)
      : file_(file), position_(file_end), file_size_(file_end.offset) {}

  Task<std::vector<FooterEntry>> scan_records() {
    std::vector<FooterEntry> entries;
    position_.offset = 0;
    while (position_.offset + kFixedHeaderSize < file_size_ && entries.size() < kMaxSegmentRecordCount) {
      const std::string_view input = co_await read_ahead(get_header_size(kMaxBlobSize));
      const std::optional<RecordHeader> header = decode_record_header(input, position_);
      if (!header) {
        // The window may end inside a magic.
        position_.offset += std::min(input.find(kRecordMagic, 1), input.size() - kRecordMagic.size());
        continue;
      }
      const uint32_t record_size = get_record_size(header->blob_size);
      const std::string_view record = (co_await read_ahead(record_size)).substr(0, record_size);
      if (record.size() == record_size &&
          verify_blocks(*header, 0, record.substr(get_header_size(header->blob_size)))) {
        entries.push_back(
            {header->blob_id, position_.offset, header->blob_size, header->get_blob_checksum()});
        last_batch_offset_ = header->batch_offset;
      } else {
        ++damaged_record_count_;
      }
      position_.offset += record_size;
    }
    co_return entries;
  }

  uint32_t get_last_batch_offset() const { return last_batch_offset_; }
  uint64_t get_damaged_record_count() const { return damaged_record_count_; }
  const std::vector<uint32_t>& get_unread_offsets() const { return unread_offsets_; }

 private:
  // Returns at least `length` bytes from the current position on, unless the file ends first.
  Task<std::string_view> read_ahead(uint64_t length) {
    if (std::min(position_.offset + length, file_size_) > window_offset_ + window_.size()) {
      window_offset_ = round_down(position_.offset, kDiskBlockSize);
      const uint64_t size =
          std::min(position_.offset + length + get_scan_window_size(file_size_), file_size_) - window_offset_;
      const Result<Bytes> window = co_await read_unaligned(file_, window_offset_, size);
      window_ = window ? *window : co_await read_blocks_singly(size);
    }
    co_return window_.view().substr(position_.offset - window_offset_);
  }

  // An unreadable block becomes zeros.
  Task<Bytes> read_blocks_singly(uint64_t size) {
    ByteChain blocks;
    while (blocks.size() < size) {
      const uint64_t length = std::min(kDiskBlockSize, size - blocks.size());
      if (const Result<Bytes> block =
              co_await read_unaligned(file_, window_offset_ + blocks.size(), length)) {
        blocks.append(*block);
      } else {
        if (unread_offsets_.size() == 2) unread_offsets_.pop_back();
        unread_offsets_.push_back(window_offset_ + blocks.size());
        blocks.append_zeros(length);
      }
    }
    co_return blocks.flatten();
  }

  DiskFile& file_;
  DiskPosition position_;
  uint64_t file_size_;
  Bytes window_;
  uint64_t window_offset_ = 0;
  uint32_t last_batch_offset_ = 0;
  uint64_t damaged_record_count_ = 0;
  std::vector<uint32_t> unread_offsets_;  // As in SegmentInfo.
};

struct RecoveredSegment {
  std::vector<FooterEntry> entries;
  uint64_t size = 0;
  SegmentState state = SegmentState::kSealed;
  std::vector<uint32_t> unread_offsets;
};

// The last batch can be readable without being durable: its process ended before the sync, or the sync failed
// and a cache kept the data, which a second sync does not write. A retried put or a compaction would rely on
// it, so it is written again. Returns false if it cannot be read.
Task<Result<bool>> rewrite_last_batch(DiskFile& file, uint64_t start_offset, uint64_t end_offset) {
  const Buffer buffer(round_up(end_offset, kDiskBlockSize) - start_offset, kDiskBlockSize);
  // The rest of the last block may hold a record that the scan could not read.
  const Result<Bytes> contents = co_await file.read(start_offset, buffer.size());
  if (!contents || start_offset + contents->size() < end_offset) co_return false;
  std::fill(std::ranges::copy(contents->view(), buffer.data()).out, buffer.data() + buffer.size(), 0);
  // A copy-on-write file system may have no room for it.
  const Status status = co_await file.write(start_offset, buffer.share());
  if (!status.has_error_code(ErrorCode::kNoSpace)) RIDGE_CO_TRY(status);
  RIDGE_CO_TRY(co_await file.sync());
  co_return true;
}

Task<Result<RecoveredSegment>> scan_and_seal(TargetDirectory& directory, DiskFile& file,
                                             DiskPosition file_end) {
  const std::string path = directory.get_segment_path(file_end.segment_id);
  const uint64_t file_size = file_end.offset;
  SegmentScanner scanner(file, file_end);
  std::vector<FooterEntry> entries = co_await scanner.scan_records();
  if (scanner.get_damaged_record_count() > 0) {
    RIDGE_RECORD_BRANCH("torn record dropped");
    spdlog::warn("{}: left out {} torn or corrupt records; shards repair those that were acknowledged", path,
                 scanner.get_damaged_record_count());
  }
  std::vector<uint32_t> unread_offsets = scanner.get_unread_offsets();
  // A disk that takes no writes still serves its blobs.
  const auto pin_after_failure = [&](const Error& error) -> Result<RecoveredSegment> {
    directory.record_write_status(error);
    if (!directory.get_write_failure()) return error;
    return RecoveredSegment{std::move(entries), file_size, SegmentState::kPinned, unread_offsets};
  };
  uint64_t end_offset = 0;
  if (!entries.empty()) {
    const uint32_t batch_offset = scanner.get_last_batch_offset();
    end_offset = entries.back().offset + get_record_size(entries.back().blob_size);
    const Result<bool> is_rewritten = co_await rewrite_last_batch(file, batch_offset, end_offset);
    if (!is_rewritten) co_return pin_after_failure(is_rewritten.error());
    if (!*is_rewritten) {
      std::erase_if(entries, [&](const FooterEntry& entry) { return entry.offset >= batch_offset; });
      if (unread_offsets.empty()) unread_offsets.push_back(batch_offset);
    }
  }
  if (!unread_offsets.empty()) {
    spdlog::error("{}: some blocks are unreadable; the file is kept until they are readable", path);
    co_return RecoveredSegment{std::move(entries), file_end.offset, SegmentState::kPinned, unread_offsets};
  }
  file_end.offset = round_up(end_offset, kDiskBlockSize);
  const Result<uint64_t> size = co_await write_footer(file, entries, file_end);
  if (!size) co_return pin_after_failure(size.error());
  co_return RecoveredSegment{std::move(entries), *size};
}

Task<Result<RecoveredSegment>> recover_segment(TargetDirectory& directory, SegmentId segment_id) {
  Result<std::unique_ptr<DiskFile>> opened_file = co_await directory.open_segment(segment_id);
  // ext4 gives ESTALE for the name of a cleared inode.
  if (opened_file.has_error_code(ErrorCode::kIo) || opened_file.has_error_code(ErrorCode::kStaleHandle)) {
    spdlog::error("{}; its blobs count as missing until it is readable", opened_file.error().message);
    co_return RecoveredSegment{.state = SegmentState::kPinned, .unread_offsets = {0}};
  }
  RIDGE_CO_ASSIGN(const std::unique_ptr<DiskFile> file, std::move(opened_file));
  RIDGE_CO_ASSIGN(const uint64_t file_size, file->get_size());
  // No record lies further in a file that something else has extended.
  const DiskPosition file_end = directory.get_position(segment_id, std::min(file_size, kMaxSegmentSize));
  if (std::optional<std::vector<FooterEntry>> entries = co_await read_footer(*file, file_end))
    co_return RecoveredSegment{std::move(*entries), file_size};
  co_return co_await scan_and_seal(directory, *file, file_end);
}

void add_segment(BlobIndex& index, SegmentId segment_id, const RecoveredSegment& segment) {
  index.get_segment(segment_id) = {
      .state = segment.state, .is_compaction_output = false, .unread_offsets = segment.unread_offsets};
  index.set_segment_size(segment_id, segment.size);
  for (const FooterEntry& entry : segment.entries)
    index.insert_blob({entry.blob_id, {segment_id, entry.offset, entry.blob_size, false, entry.checksum}});
}

}  // namespace

Task<std::optional<std::vector<FooterEntry>>> read_footer(DiskFile& file, DiskPosition file_end) {
  const uint64_t file_size = file_end.offset;
  const uint64_t tail_size = std::min(file_size, get_footer_read_size(file_size));
  if (tail_size == 0) co_return std::nullopt;
  Result<Bytes> tail = co_await read_unaligned(file, file_size - tail_size, tail_size);
  const std::optional<uint64_t> footer_size = tail ? decode_footer_size(tail->view()) : std::nullopt;
  if (!footer_size || *footer_size > file_size) co_return std::nullopt;
  if (*footer_size > tail_size) tail = co_await read_unaligned(file, file_size - *footer_size, *footer_size);
  if (!tail) co_return std::nullopt;
  file_end.offset -= *footer_size;
  co_return decode_footer(tail->view().substr(tail->size() - *footer_size), file_end);
}

Task<Status> recover_index(TargetDirectory& directory, BlobIndex& index) {
  RIDGE_CO_ASSIGN(const std::vector<SegmentId> segment_ids, co_await directory.list_segments());
  for (size_t first = 0; first < segment_ids.size(); first += kMaxConcurrentSegmentCount) {
    const size_t count = std::min(kMaxConcurrentSegmentCount, segment_ids.size() - first);
    std::vector<Task<Result<RecoveredSegment>>> tasks;
    tasks.reserve(count);
    for (size_t offset = 0; offset < count; ++offset)
      tasks.push_back(recover_segment(directory, segment_ids[first + offset]));
    const std::vector<Result<RecoveredSegment>> segments = co_await when_all(std::move(tasks));
    // In the order of writing, so that the newest record of a blob wins.
    for (size_t offset = 0; offset < count; ++offset) {
      RIDGE_CO_TRY(segments[offset]);
      add_segment(index, segment_ids[first + offset], *segments[offset]);
    }
  }
  co_return {};
}

}  // namespace ridge::storage
