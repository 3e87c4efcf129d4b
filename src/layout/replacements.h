#pragma once

// Which mirrors an unfinished conversion has added, and which ones they replace. A repeated conversion takes
// the file's mirror count from the others.
//
// Mirror::replacement_id counts only while the file's newest mirror has kUnfinishedConversion in that field.
// Release 0.5.0 never wrote that value, and left the ids of conversions that had ended.

#include "layout/file_layout.h"

namespace ridge {

// No mirror has this id, so release 0.5.0 ignores it.
inline constexpr MirrorId kUnfinishedConversion{UINT32_MAX};

inline bool has_unfinished_conversion(const FileLayout& layout) {
  return layout.mirrors.back().replacement_id == kUnfinishedConversion;
}

// Returns null unless an unfinished conversion deletes `mirror` once the result is in sync.
const Mirror* find_replacement(const FileLayout& layout, const Mirror& mirror);

// True if `mirror` has a replacement without nosync in another pool.
bool is_leaving_pool(const FileLayout& layout, const Mirror& mirror);

// Call it after a change of `layout.mirrors`. It clears each replacement_id that names no mirror, or all of
// them unless `is_conversion_unfinished`.
void update_replacements(FileLayout& layout, bool is_conversion_unfinished);

}  // namespace ridge
