#pragma once

// The check that each copy of a chunk has all the bytes of its generation.

#include "layout/chunk.h"

namespace ridge {

// Adds unsaved layers to each copy, also of a snapshot, for the bytes that were written up to its generation
// and that it lacks. So they are not read as zeros: repair takes them from another copy, or they are lost.
void mark_omitted_bytes(Chunk& chunk);

// Updates Chunk::padded_generation. Call it before resync adds `layer` to a copy.
void record_padding(Chunk& chunk, const Layer& layer);

}  // namespace ridge
