#pragma once

#include "layout/file_layout.h"

namespace ridge {

// Adds (`sign` 1) or removes (`sign` -1) one stored chunk in the counters of `layout`.
void account_chunk(FileLayout& layout, const Chunk& chunk, int sign);

}  // namespace ridge
