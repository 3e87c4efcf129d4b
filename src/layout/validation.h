#pragma once

// The conditions without which the layout rules would divide by zero or access invalid memory. They need no
// other record, and take time linear in the size of their argument. Records of all released formats meet
// them.

#include "layout/file_layout.h"

namespace ridge {

// Checks that `layer` has 1 to `max_range_count` ranges, and units that fit them.
Status validate_layer_shape(const Layer& layer, size_t max_range_count);
// `index` is the one under which `chunk` is stored.
Status validate_stored_chunk(const Chunk& chunk, ChunkIndex index);
// It accepts a layout without mirrors.
Status validate_stored_layout(const FileLayout& layout);

}  // namespace ridge
