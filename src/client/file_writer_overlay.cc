// The half of FileWriter that lets reads see the buffered writes.

#include "client/file_writer.h"
#include "client/file_writer_change.h"

namespace ridge {

void FileWriter::Change::collect_extents(ByteRange range, std::vector<BufferedExtent>& extents) const {
  const ByteRange overlap = intersect_range(range, {base_offset, base_offset + buffer.get_end_offset()});
  if (overlap.empty()) return;
  const size_t first_index = extents.size();
  buffer.collect_extents({overlap.begin - base_offset, overlap.end - base_offset}, extents);
  for (BufferedExtent& extent : std::span(extents).subspan(first_index)) extent.offset += base_offset;
}

std::optional<FileWriter::Overlay> FileWriter::find_overlay(ByteRange range) const {
  if (std::ranges::any_of(queue_, [](const auto& change) { return change->operation != nullptr; }))
    return std::nullopt;
  Overlay overlay{.barrier_sequence = barrier_sequence_};
  if (collect_extents(range, overlay.extents) <= sent_sequence_) return std::nullopt;
  return overlay;
}

Task<FileWriter::Overlay> FileWriter::get_overlay(const Caller& caller, ByteRange range) {
  if (is_append_incomplete()) co_await wait_for_complete_append();
  const auto has_own_append = [&] {
    return open_append_ && std::ranges::equal(open_append_->caller_ids, std::span(&caller.id, 1));
  };
  // During a wait, other callers could add their appends to the buffer.
  const bool must_wait =
      !queue_.empty() && queue_.front()->sequence <= std::max(barrier_sequence_, sent_sequence_);
  if (open_append_ && (must_wait || !has_own_append())) seal_buffer(*open_append_);
  // A commit in flight may have been applied, and overwritten by another client's finished sync.
  Overlay overlay{.barrier_sequence = barrier_sequence_};
  co_await wait_for_sequence(std::max(barrier_sequence_, sent_sequence_));
  collect_extents(range, overlay.extents);
  overlay.end_offset = get_buffered_end_offset();
  if (has_own_append()) {
    open_append_->collect_extents(range, overlay.extents);
    overlay.append_offset = open_append_->base_offset;
    overlay.end_offset = open_append_->base_offset + open_append_->buffer.get_end_offset();
  }
  co_return overlay;
}

uint64_t FileWriter::collect_extents(ByteRange range, std::vector<BufferedExtent>& extents) const {
  uint64_t first_sequence = UINT64_MAX;
  for (const auto& change : queue_) {
    if (change->chunk_index) change->collect_extents(range, extents);
    if (!extents.empty()) first_sequence = std::min(first_sequence, change->sequence);
  }
  for (auto entry = open_chunks_.lower_bound(range.begin / kChunkSize);
       entry != open_chunks_.end() && entry->second->base_offset < range.end; ++entry) {
    entry->second->collect_extents(range, extents);
  }
  return first_sequence;
}

}  // namespace ridge
