#pragma once

// Set operations on all layers of a copy. Each takes O(n log n) time for n ranges, whatever the layer count.

#include <span>
#include <vector>

#include "layout/chunk.h"

namespace ridge {

RangeList unite_layer_ranges(std::span<const Layer> layers);

// Returns the offsets of `copy` that were last written after `generation`.
RangeList get_ranges_changed_since(const ChunkCopy& copy, Generation generation);

// Returns, for each of `layers`, the offsets in `ranges` that it has and no later layer has.
std::vector<RangeList> list_visible_ranges(std::span<const Layer> layers, const RangeList& ranges);

}  // namespace ridge
