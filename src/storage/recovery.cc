#include "storage/recovery.h"

#include <absl/container/btree_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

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

uint64_t get_end_offset(const FooterEntry& entry) { return entry.offset + get_record_size(entry.blob_size); }

struct FileRange {
  Bytes contents;
  std::vector<uint32_t> unread_offsets;  // Of the blocks that were unreadable, which are zeros in `contents`.
};

// An unreadable block costs only itself. `offset` is aligned.
Task<FileRange> read_range(DiskFile& file, uint64_t offset, uint64_t size) {
  if (const Result<Bytes> contents = co_await read_unaligned(file, offset, size))
    co_return FileRange{*contents};
  FileRange range;
  ByteChain blocks;
  while (blocks.size() < size) {
    const uint64_t length = std::min(kDiskBlockSize, size - blocks.size());
    if (const Result<Bytes> block = co_await read_unaligned(file, offset + blocks.size(), length)) {
      blocks.append(*block);
    } else {
      range.unread_offsets.push_back(offset + blocks.size());
      blocks.append_zeros(length);
    }
  }
  range.contents = blocks.flatten();
  co_return range;
}

// `input` starts with the header.
bool is_record_intact(const RecordHeader& header, std::string_view input) {
  return input.size() >= get_record_size(header.blob_size) &&
         verify_blocks(header, 0, input.substr(get_header_size(header.blob_size), header.blob_size));
}

struct ScanResult {
  std::vector<FooterEntry> entries;  // Sorted by offset.
  uint32_t last_batch_offset = 0;
  uint64_t damaged_record_count = 0;
  std::vector<uint32_t> unread_offsets;  // As in SegmentInfo.
  // Of the first bytes that are neither an intact record nor its padding.
  std::optional<uint32_t> first_gap_offset;
};

// Finds the intact records of a segment file from an offset on, with one read of each block.
class SegmentScanner {
 public:
  SegmentScanner(DiskFile& file, DiskPosition file_end, uint32_t start_offset)
      : file_(file), position_(file_end), file_size_(file_end.offset), record_end_offset_(start_offset) {
    position_.offset = start_offset;
  }

  Task<ScanResult> scan_records() {
    while (position_.offset + kFixedHeaderSize < file_size_ &&
           result_.entries.size() < kMaxSegmentRecordCount) {
      const std::string_view input = co_await read_ahead(get_header_size(kMaxBlobSize));
      const std::optional<RecordHeader> header = decode_record_header(input, position_);
      if (!header) {
        // The window may end inside a magic.
        skip_bytes(
            input.substr(0, std::min(input.find(kRecordMagic, 1), input.size() - kRecordMagic.size())));
        continue;
      }
      const uint32_t record_size = get_record_size(header->blob_size);
      if (is_record_intact(*header, co_await read_ahead(record_size))) {
        result_.entries.push_back(
            {header->blob_id, position_.offset, header->blob_size, header->get_blob_checksum()});
        result_.last_batch_offset = header->batch_offset;
        record_end_offset_ = position_.offset + record_size;
      } else {
        ++result_.damaged_record_count;
        record_gap();
      }
      position_.offset += record_size;
    }
    // Zeros instead of the last block look like the padding of a batch.
    if (round_up(record_end_offset_, kDiskBlockSize) < file_size_) record_gap();
    co_return std::move(result_);
  }

 private:
  // Returns at least `length` bytes from the current position on, unless the file ends first.
  Task<std::string_view> read_ahead(uint64_t length) {
    if (std::min(position_.offset + length, file_size_) > window_offset_ + window_.size()) {
      window_offset_ = round_down(position_.offset, kDiskBlockSize);
      const uint64_t size =
          std::min(position_.offset + length + get_scan_window_size(file_size_), file_size_) - window_offset_;
      const FileRange range = co_await read_range(file_, window_offset_, size);
      window_ = range.contents;
      for (const uint32_t offset : range.unread_offsets) {
        if (result_.unread_offsets.size() == 2) result_.unread_offsets.pop_back();
        result_.unread_offsets.push_back(offset);
      }
    }
    co_return window_.view().substr(position_.offset - window_offset_);
  }

  // Padding consists of zeros, and never fills a block.
  void skip_bytes(std::string_view bytes) {
    position_.offset += bytes.size();
    if (position_.offset >= round_up(record_end_offset_, kDiskBlockSize) + kDiskBlockSize ||
        bytes.find_first_not_of('\0') != std::string_view::npos)
      record_gap();
  }

  void record_gap() { result_.first_gap_offset = result_.first_gap_offset.value_or(record_end_offset_); }

  DiskFile& file_;
  DiskPosition position_;
  uint64_t file_size_;
  uint32_t record_end_offset_;  // Of the last intact record.
  Bytes window_;
  uint64_t window_offset_ = 0;
  ScanResult result_;
};

// The footer drops a record for good, so a record counts as absent only if two reads lack it.
Task<ScanResult> scan_segment(DiskFile& file, DiskPosition file_end) {
  ScanResult first = co_await SegmentScanner(file, file_end, 0).scan_records();
  // A segment with unreadable blocks gets no footer.
  if (!first.first_gap_offset || !first.unread_offsets.empty()) co_return first;
  ScanResult result = co_await SegmentScanner(file, file_end, *first.first_gap_offset).scan_records();
  result.last_batch_offset = std::max(result.last_batch_offset, first.last_batch_offset);
  result.damaged_record_count = std::min(result.damaged_record_count, first.damaged_record_count);
  std::vector<FooterEntry> entries;
  std::ranges::set_union(first.entries, result.entries, std::back_inserter(entries), {}, &FooterEntry::offset,
                         &FooterEntry::offset);
  result.entries = std::move(entries);
  co_return result;
}

struct RecoveredSegment {
  std::vector<FooterEntry> entries;
  uint64_t size = 0;
  SegmentState state = SegmentState::kSealed;
  std::vector<uint32_t> unread_offsets;
};

// Reads the records of `entries`, which are sorted, and writes back the blocks of those that this read
// confirms. Removes these from `entries`. Returns the offsets of the blocks that were unreadable or wrong.
Task<Result<absl::btree_set<uint32_t>>> rewrite_records(DiskFile& file, DiskPosition file_end,
                                                        std::vector<FooterEntry>& entries) {
  const uint64_t start_offset = round_down(entries.front().offset, kDiskBlockSize);
  // The rest of the last block may hold a record that the scan could not read.
  const uint64_t end_offset = round_up(get_end_offset(entries.back()), kDiskBlockSize);
  const FileRange range =
      co_await read_range(file, start_offset, std::min<uint64_t>(end_offset, file_end.offset) - start_offset);
  absl::btree_set<uint32_t> bad_offsets(range.unread_offsets.begin(), range.unread_offsets.end());
  const auto has_bad_block = [&](const FooterEntry& entry) {
    const auto offset = bad_offsets.lower_bound(round_down(entry.offset, kDiskBlockSize));
    return offset != bad_offsets.end() && *offset < get_end_offset(entry);
  };
  std::vector<uint32_t> wrong_offsets;
  for (const FooterEntry& entry : entries) {
    const std::string_view input = range.contents.view().substr(entry.offset - start_offset);
    const auto header = decode_record_header(input, {file_end.salt, file_end.segment_id, entry.offset});
    if (has_bad_block(entry) || (header && is_record_intact(*header, input))) continue;
    for (uint32_t offset = round_down(entry.offset, kDiskBlockSize); offset < get_end_offset(entry);
         offset += kDiskBlockSize)
      wrong_offsets.push_back(offset);
  }
  bad_offsets.insert(wrong_offsets.begin(), wrong_offsets.end());

  std::vector<std::pair<uint64_t, uint64_t>> extents;  // Start and end offsets.
  for (const FooterEntry& entry : entries) {
    if (has_bad_block(entry)) continue;
    const uint64_t offset = round_down(entry.offset, kDiskBlockSize);
    if (extents.empty() || extents.back().second < offset) extents.emplace_back(offset, offset);
    extents.back().second = round_up(get_end_offset(entry), kDiskBlockSize);
  }
  const Buffer buffer(end_offset - start_offset, kDiskBlockSize);
  std::fill(std::ranges::copy(range.contents.view(), buffer.data()).out, buffer.data() + buffer.size(), 0);
  for (const auto& [start, end] : extents) {
    // A copy-on-write file system may have no room for it.
    const Status status = co_await file.write(start, buffer.share(start - start_offset, end - start));
    if (!status.has_error_code(ErrorCode::kNoSpace)) RIDGE_CO_TRY(status);
  }
  std::erase_if(entries, std::not_fn(has_bad_block));
  co_return bad_offsets;
}

// The last batch can be readable without being durable: its process ended before the sync, or the sync failed
// and a cache kept the data, which a second sync does not write. A retried put or a compaction would rely on
// it, so it is written again. A record that two reads do not confirm leaves `scan`, as if it were unreadable.
Task<Status> rewrite_last_batch(DiskFile& file, DiskPosition file_end, ScanResult& scan) {
  std::vector<FooterEntry> pending_entries(
      std::ranges::lower_bound(scan.entries, scan.last_batch_offset, {}, &FooterEntry::offset),
      scan.entries.end());
  if (pending_entries.empty()) co_return {};
  absl::btree_set<uint32_t> bad_offsets;
  for (int attempt = 0; attempt < 2 && !pending_entries.empty(); ++attempt) {
    RIDGE_CO_ASSIGN(bad_offsets, co_await rewrite_records(file, file_end, pending_entries));
  }
  RIDGE_CO_TRY(co_await file.sync());
  std::erase_if(scan.entries, [&](const FooterEntry& entry) {
    return std::ranges::binary_search(pending_entries, entry.offset, {}, &FooterEntry::offset);
  });
  if (!pending_entries.empty() && scan.unread_offsets.empty())
    scan.unread_offsets.push_back(*bad_offsets.begin());
  co_return {};
}

Task<RecoveredSegment> scan_and_seal(TargetDirectory& directory, DiskFile& file, DiskPosition file_end) {
  const std::string path = directory.get_segment_path(file_end.segment_id);
  const uint64_t file_size = file_end.offset;
  ScanResult scan = co_await scan_segment(file, file_end);
  if (scan.damaged_record_count > 0) {
    RIDGE_RECORD_BRANCH("torn record dropped");
    spdlog::warn("{}: left out {} torn or corrupt records; shards repair those that were acknowledged", path,
                 scan.damaged_record_count);
  }
  Status status = co_await rewrite_last_batch(file, file_end, scan);
  if (!scan.unread_offsets.empty()) {
    spdlog::error("{}: some blocks are unreadable; the file is kept until they are readable", path);
  } else if (status) {
    file_end.offset =
        scan.entries.empty() ? 0 : round_up(get_end_offset(scan.entries.back()), kDiskBlockSize);
    const Result<uint64_t> size = co_await write_footer(file, scan.entries, file_end);
    if (size) co_return RecoveredSegment{std::move(scan.entries), *size};
    status = size.error();
  }
  // A disk that takes no writes still serves its blobs. After kNoSpace from a sync, too, no put or compaction
  // may rely on the last batch.
  if (!status) directory.record_write_status(Error{ErrorCode::kIo, status.error().message});
  co_return RecoveredSegment{std::move(scan.entries), file_size, SegmentState::kPinned, scan.unread_offsets};
}

Task<Result<RecoveredSegment>> recover_segment(TargetDirectory& directory, SegmentId segment_id) {
  Result<std::unique_ptr<DiskFile>> opened_file = co_await directory.open_segment(segment_id);
  // These three errors are not those of one damaged file, and fail the opening of the target.
  if (!opened_file && opened_file.error().code != ErrorCode::kBusy &&
      opened_file.error().code != ErrorCode::kNotFound &&
      opened_file.error().code != ErrorCode::kPermissionDenied) {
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
