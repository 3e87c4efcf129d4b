// The half of FileWriter that lets reads see the buffered writes.

#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {

std::optional<FileWriter::Overlay> FileWriter::find_overlay(ByteRange range) const {
  if (std::ranges::any_of(queue_, [](const auto& change) { return change->operation != nullptr; }))
    return std::nullopt;
  Overlay overlay{.barrier_sequence = barrier_sequence_};
  if (collect_extents(range, overlay.extents) <= sent_sequence_) return std::nullopt;
  return overlay;
}

Task<FileWriter::Overlay> FileWriter::get_overlay(ByteRange range) {
  if (open_append_) seal_buffer(*open_append_);
  // A commit in flight may have been applied, and overwritten by another client's finished sync.
  Overlay overlay{.barrier_sequence = barrier_sequence_};
  co_await wait_for_sequence(std::max(barrier_sequence_, sent_sequence_));
  collect_extents(range, overlay.extents);
  overlay.end_offset = get_buffered_end_offset();
  co_return overlay;
}

uint64_t FileWriter::collect_extents(ByteRange range, std::vector<BufferedExtent>& extents) const {
  const auto collect_from = [&](const Change& change) {
    if (!change.chunk_index) return;
    const uint64_t base_offset = change.base_offset;
    const ByteRange overlap = intersect_range(range, get_chunk_range(*change.chunk_index));
    if (overlap.empty()) return;
    const size_t first_index = extents.size();
    change.buffer.collect_extents({overlap.begin - base_offset, overlap.end - base_offset}, extents);
    for (BufferedExtent& extent : std::span(extents).subspan(first_index)) extent.offset += base_offset;
  };
  uint64_t first_sequence = UINT64_MAX;
  for (const auto& change : queue_) {
    collect_from(*change);
    if (!extents.empty()) first_sequence = std::min(first_sequence, change->sequence);
  }
  for (auto entry = open_chunks_.lower_bound(range.begin / kChunkSize);
       entry != open_chunks_.end() && entry->second->base_offset < range.end; ++entry) {
    collect_from(*entry->second);
  }
  return first_sequence;
}

}  // namespace ridge
