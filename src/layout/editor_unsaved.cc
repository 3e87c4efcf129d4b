// LayoutEditor::mark_unsaved(), which records a failed save as lost bytes.

#include "layout/editor.h"
#include "layout/layer_ranges.h"

namespace ridge {
namespace {

Status validate_unsaved_write(const UnsavedWrite& write) {
  if (!is_valid_range_list(write.ranges)) {
    return make_error(ErrorCode::kInvalidArgument, "unsaved ranges {} are not sorted and separate",
                      format_ranges(write.ranges));
  }
  if (write.ranges.size() > UnsavedWrite::kMaxRangeCount ||
      std::max(count_bytes(write.ranges), write.appended_byte_count) > UnsavedWrite::kMaxByteCount) {
    return make_error(ErrorCode::kTooLarge, "an unsaved write is past the limit of {} ranges or {} bytes",
                      UnsavedWrite::kMaxRangeCount, UnsavedWrite::kMaxByteCount);
  }
  return {};
}

// Returns a write without blobs for each chunk that `file_ranges` overlap.
std::vector<ChunkWrite> cut_at_chunk_boundaries(const RangeList& file_ranges) {
  std::vector<ChunkWrite> writes;
  for (ByteRange range : file_ranges) {
    while (!range.empty()) {
      const ChunkIndex index = range.begin / kChunkSize;
      const ByteRange chunk_range = get_chunk_range(index);
      const uint64_t end = std::min(range.end, chunk_range.end);
      if (writes.empty() || writes.back().index != index) writes.push_back({.index = index});
      writes.back().layer.ranges.push_back({range.begin - chunk_range.begin, end - chunk_range.begin});
      range.begin = end;
    }
  }
  return writes;
}

}  // namespace

Status LayoutEditor::mark_unsaved(const UnsavedWrite& write) {
  RIDGE_TRY(validate_unsaved_write(write));
  RangeList file_ranges = write.ranges;
  const uint64_t append_offset = std::max(layout_.size, file_ranges.empty() ? 0 : file_ranges.back().end);
  if (append_offset > kMaxFileSize - write.appended_byte_count) {
    return make_error(ErrorCode::kTooLarge, "an unsaved write ends past the limit of {} bytes", kMaxFileSize);
  }
  const uint64_t end_offset = append_offset + write.appended_byte_count;
  append_range(file_ranges, {append_offset, end_offset});
  // The truncation's size is not known, but it is above the older bytes that remain.
  const bool is_truncated = layout_.truncation_generation > write.base_generation;

  begin_generation(is_truncated ? layout_.size : end_offset, SyncMode::kDelayed);
  for (ChunkWrite& chunk_write : cut_at_chunk_boundaries(file_ranges)) {
    RangeList ranges = std::move(chunk_write.layer.ranges);
    Chunk chunk;
    const ChunkCopy copy = load_chunk(chunk_write.index, chunk) ? get_current_copy(chunk) : ChunkCopy{};
    if (is_truncated) ranges = intersect_ranges(ranges, copy.data_ranges);
    ranges = subtract_ranges(ranges, get_ranges_changed_since(copy, write.base_generation));
    for (Layer& layer : make_unsaved_layers(0, ranges))
      write_chunk({.index = chunk_write.index, .layer = std::move(layer)});
  }
  finish_content_change();
  return {};
}

}  // namespace ridge
