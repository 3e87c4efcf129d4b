#include "client/layout_view.h"

namespace ridge {

LayoutView::LayoutView(FileLayout layout) : layout_(std::move(layout)) {
  known_ranges_.push_back({round_up(std::min(layout_.size, kMaxFileSize), kChunkSize), UINT64_MAX});
}

void LayoutView::add_chunks(ChunkIndex first_index, ChunkIndex end_index, std::vector<Chunk> chunks) {
  end_index = std::min(end_index, kMaxFileSize / kChunkSize);
  if (first_index >= end_index) return;
  known_ranges_ = unite_ranges(known_ranges_, {{first_index * kChunkSize, end_index * kChunkSize}});
  for (Chunk& chunk : chunks) chunks_.try_emplace(ChunkIndex{chunk.index}, std::move(chunk));
}

ByteRange LayoutView::get_known_prefix(ByteRange range) const {
  const auto* known = std::ranges::upper_bound(known_ranges_, range.begin, {}, &ByteRange::end);
  if (known == known_ranges_.end() || known->begin > range.begin) return {range.begin, range.begin};
  return intersect_range(range, *known);
}

ByteRange LayoutView::get_readable_prefix(ByteRange range) const {
  return intersect_range(get_known_prefix(range), {0, layout_.size});
}

const Chunk* LayoutView::find_chunk(ChunkIndex index) const {
  const auto entry = chunks_.find(index);
  return entry == chunks_.end() ? nullptr : &entry->second;
}

std::vector<const Chunk*> LayoutView::find_chunks(ByteRange range) const {
  std::vector<const Chunk*> chunks;
  if (range.empty()) return chunks;
  for (auto entry = chunks_.lower_bound(range.begin / kChunkSize);
       entry != chunks_.end() && entry->first <= (range.end - 1) / kChunkSize; ++entry) {
    chunks.push_back(&entry->second);
  }
  return chunks;
}

ByteRange get_range_in_chunk(ByteRange range, ChunkIndex index) {
  const ByteRange chunk_range = get_chunk_range(index);
  const ByteRange overlap = intersect_range(range, chunk_range);
  return {overlap.begin - chunk_range.begin, overlap.end - chunk_range.begin};
}

}  // namespace ridge
