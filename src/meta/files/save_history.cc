#include "meta/files/save_history.h"

namespace ridge {
namespace {

constexpr size_t kMaxEntryCount = 4;
constexpr size_t kMaxEntryRangeCount = 16;

// Fills the shortest gaps, after which the entry no longer proves that any byte was saved.
void limit_range_count(SaveHistory::Entry& entry) {
  for (uint64_t gap_size = 2; entry.ranges.size() > kMaxEntryRangeCount; gap_size *= 2) {
    entry.ranges = fill_gaps(entry.ranges, gap_size);
    entry.first_generation = 0;
  }
}

}  // namespace

void record_save(SaveHistory& history, SessionId session_id, Generation generation, const RangeList& ranges) {
  // Most files have only this generation, which no older bytes precede.
  if (generation <= 1) return;
  std::vector<SaveHistory::Entry>& entries = history.entries;
  // Only the last save of each byte matters.
  std::erase_if(entries, [&](const SaveHistory::Entry& entry) {
    return subtract_ranges(entry.ranges, ranges).empty();
  });
  if (entries.size() < kMaxEntryCount || session_id == SessionId{} || entries.back().session_id != session_id)
    entries.push_back({.session_id = session_id, .first_generation = generation});
  entries.back().last_generation = generation;
  entries.back().ranges = unite_ranges(entries.back().ranges, ranges);
  limit_range_count(entries.back());
  if (entries.size() <= kMaxEntryCount) return;
  entries[1].first_generation = std::min(entries[0].first_generation, entries[1].first_generation);
  entries[1].ranges = unite_ranges(entries[0].ranges, entries[1].ranges);
  limit_range_count(entries[1]);
  entries.erase(entries.begin());
}

Status mark_unsaved_write(LayoutEditor& editor, const FileLayout& layout, const SaveHistory& history,
                          UnsavedWrite write) {
  // The editor refuses invalid ranges.
  if (write.base_generation == 0 || !is_valid_range_list(write.ranges)) return editor.mark_unsaved(write);
  RangeList ambiguous_ranges;
  if (write.base_generation < history.last_dropped_generation) ambiguous_ranges = write.ranges;
  for (const SaveHistory::Entry& entry : history.entries) {
    if (entry.first_generation > write.base_generation)
      write.ranges = subtract_ranges(write.ranges, entry.ranges);
    else if (entry.last_generation > write.base_generation)
      ambiguous_ranges = unite_ranges(ambiguous_ranges, entry.ranges);
  }
  ambiguous_ranges = intersect_ranges(write.ranges, ambiguous_ranges);
  // There only the generation of a layer can prove that its bytes are older.
  if (!ambiguous_ranges.empty()) RIDGE_TRY(editor.mark_unsaved({write.base_generation, ambiguous_ranges}));
  if (layout.truncation_generation > write.base_generation) write.appended_byte_count = 0;
  RIDGE_TRY(editor.mark_unsaved(
      {layout.data_generation, subtract_ranges(write.ranges, ambiguous_ranges), write.appended_byte_count}));
  if (ambiguous_ranges.empty() || layout.chunk_counts.lost > 0) return {};
  return editor.mark_unsaved({.base_generation = layout.data_generation, .appended_byte_count = 1});
}

}  // namespace ridge
