#include "meta/files/save_history.h"

namespace ridge {
namespace {

constexpr size_t kMaxEntryCount = 4;
constexpr size_t kMaxEntryRangeCount = 16;

}  // namespace

void record_save(SaveHistory& history, SessionId session_id, Generation generation, const RangeList& ranges) {
  // Most files have only this generation, which no older bytes precede.
  if (generation <= 1) return;
  std::vector<SaveHistory::Entry>& entries = history.entries;
  if (entries.size() < kMaxEntryCount || session_id == SessionId{} || entries.back().session_id != session_id)
    entries.push_back({.session_id = session_id, .first_generation = generation});
  entries.back().last_generation = generation;
  entries.back().ranges = unite_ranges(entries.back().ranges, ranges);
  if (entries.back().ranges.size() > kMaxEntryRangeCount) {
    history = {.last_dropped_generation = generation};
  } else if (entries.size() > kMaxEntryCount) {
    history.last_dropped_generation = entries.front().last_generation;
    entries.erase(entries.begin());
  }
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
  if (intersect_ranges(write.ranges, ambiguous_ranges).empty()) {
    if (layout.truncation_generation > write.base_generation) write.appended_byte_count = 0;
    write.base_generation = layout.data_generation;
    return editor.mark_unsaved(write);
  }
  RIDGE_TRY(editor.mark_unsaved(write));
  if (layout.chunk_counts.lost > 0) return {};
  return editor.mark_unsaved({.base_generation = layout.data_generation, .appended_byte_count = 1});
}

}  // namespace ridge
