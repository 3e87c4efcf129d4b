#include "client/unsynced_ranges.h"

namespace ridge {

void UnsyncedRanges::add_ranges(const RangeList& file_ranges, Generation generation, TimePoint store_time) {
  if (file_ranges.empty()) return;
  const ChunkIndex last_index = (file_ranges.back().end - 1) / kChunkSize;
  for (ChunkIndex index = file_ranges.front().begin / kChunkSize; index <= last_index; ++index) {
    ChunkRanges& chunk =
        chunks_.try_emplace(index, ChunkRanges{.first_generation = generation}).first->second;
    chunk.file_ranges =
        unite_ranges(chunk.file_ranges, intersect_ranges(file_ranges, {get_chunk_range(index)}));
    chunk.last_generation = generation;
    chunk.first_store_time = std::min(chunk.first_store_time, store_time);
  }
}

void UnsyncedRanges::record_sync(Generation generation) {
  absl::erase_if(chunks_, [&](const auto& entry) { return entry.second.last_generation <= generation; });
}

void UnsyncedRanges::record_restores(std::span<const DiscardedGenerations> restores) {
  for (const DiscardedGenerations& restore : restores) {
    RangeList ranges;
    absl::erase_if(chunks_, [&](const auto& entry) {
      const ChunkRanges& chunk = entry.second;
      if (chunk.last_generation <= restore.snapshot_generation ||
          chunk.last_generation >= restore.restore_generation)
        return false;
      for (const ByteRange range : chunk.file_ranges) append_range(ranges, range);
      return true;
    });
    undone_ranges_ = unite_ranges(undone_ranges_, ranges);
  }
}

void UnsyncedRanges::remove_undone_ranges(const RangeList& file_ranges) {
  if (!undone_ranges_.empty()) undone_ranges_ = subtract_ranges(undone_ranges_, file_ranges);
}

void UnsyncedRanges::remove_range(ByteRange file_range) {
  remove_undone_ranges({file_range});
  for (auto entry = chunks_.lower_bound(file_range.begin / kChunkSize);
       entry != chunks_.end() && get_chunk_range(entry->first).begin < file_range.end;) {
    RangeList& ranges = entry->second.file_ranges;
    ranges = subtract_ranges(ranges, {file_range});
    entry = ranges.empty() ? chunks_.erase(entry) : std::next(entry);
  }
}

RangeList UnsyncedRanges::get_ranges() const {
  RangeList ranges;
  for (const auto& [index, chunk] : chunks_) {
    for (const ByteRange range : chunk.file_ranges) append_range(ranges, range);
  }
  return ranges;
}

TimePoint UnsyncedRanges::get_first_store_time() const {
  TimePoint time = TimePoint::max();
  for (const auto& [index, chunk] : chunks_) time = std::min(time, chunk.first_store_time);
  return time;
}

Generation UnsyncedRanges::get_first_generation() const {
  Generation generation = std::numeric_limits<Generation>::max();
  for (const auto& [index, chunk] : chunks_) generation = std::min(generation, chunk.first_generation);
  return generation;
}

}  // namespace ridge
