#pragma once

#include <vector>

#include "layout/editor.h"

namespace ridge {

// The ranges of a file that its latest changes wrote or zeroed. The mark of a failed save needs them, because
// a merged layer gives old and new bytes one generation.
struct SaveHistory {
  // Consecutive changes. If `first_generation` is zero, `ranges` also has bytes that they did not change.
  struct Entry {
    SessionId session_id{};
    Generation first_generation = 0;
    Generation last_generation = 0;
    RangeList ranges;
  };

  std::vector<Entry> entries;              // Oldest first.
  Generation last_dropped_generation = 0;  // Of an entry that format version 3 or earlier has dropped.
};

// Adds a change. The history merges its oldest entries to stay within its bounds.
void record_save(SaveHistory& history, SessionId session_id, Generation generation, const RangeList& ranges);

// Marks the bytes of `write` that no later change has superseded. If the history cannot tell, and nothing
// else lists the file as lost, it appends one lost byte. It never marks saved bytes. `editor` edits `layout`.
Status mark_unsaved_write(LayoutEditor& editor, const FileLayout& layout, const SaveHistory& history,
                          UnsavedWrite write);

}  // namespace ridge
