#pragma once

#include <vector>

#include "layout/chunk.h"

namespace ridge {

// Prepares `chunk` for a reader who may see only the file's present contents. Returns the blobs that this
// reader may read: those of current copies, and those of stale copies that show no other bytes. It clears the
// checksums of the rest, because the checksum of a few bytes reveals them.
std::vector<BlobId> redact_earlier_contents(Chunk& chunk);

}  // namespace ridge
