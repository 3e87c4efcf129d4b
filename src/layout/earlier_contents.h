#pragma once

// What a reader gets who may see only a file's present contents. See docs/security.md.

#include <absl/functional/function_ref.h>

#include "layout/chunk.h"

namespace ridge {

// A layer that also has overwritten or truncated bytes. Both members use packed positions.
struct MaskedLayer {
  Layer layer;
  RangeList visible_ranges;
};

// Sets `chunk.capabilities`: one for each blob that has only present bytes, and a token for each other layer
// of `chunk.copies`. The checksum of a few bytes reveals them, so the other blobs get that of their token,
// which also keeps the bytes of different masks apart in a cache.
void redact_earlier_contents(Chunk& chunk, absl::FunctionRef<uint64_t(BlobId)> issue_capability,
                             absl::FunctionRef<std::string(const MaskedLayer&)> issue_token);

// Returns `data`, which is the bytes at `offset` of a unit, with zeros for those that are not visible. No
// byte of a parity unit is.
ByteChain apply_mask(const MaskedLayer& mask, size_t unit_index, uint64_t offset, const ByteChain& data);

}  // namespace ridge
