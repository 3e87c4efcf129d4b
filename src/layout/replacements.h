#pragma once

// Which mirrors an unfinished conversion has added, and which ones they replace. A repeated conversion takes
// the file's mirror count from the others.
//
// Mirror::replacement_id counts only while the file's newest mirror has a marker in that field: a checksum of
// the set of mirrors. Release 0.5.0 leaves the ids of conversions that have ended, and never writes a marker,
// so each of its changes of that set ends the conversion.

#include "layout/file_layout.h"

namespace ridge {

bool has_unfinished_conversion(const FileLayout& layout);

// Returns null unless an unfinished conversion deletes `mirror` once the result is in sync.
const Mirror* find_replacement(const FileLayout& layout, const Mirror& mirror);

// True if `mirror` has a replacement without nosync in another pool.
bool is_leaving_pool(const FileLayout& layout, const Mirror& mirror);

// Call it after a change of `layout.mirrors`. It clears each replacement_id that names no mirror, or all of
// them unless `is_conversion_unfinished`.
void update_replacements(FileLayout& layout, bool is_conversion_unfinished);

}  // namespace ridge
