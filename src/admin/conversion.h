#pragma once

#include <vector>

#include "layout/file_layout.h"
#include "protocol/mirror_messages.h"

namespace ridge {

// How a file gets the mirrors of a policy. The removals are safe once the additions are in sync.
struct ConversionPlan {
  std::vector<MirrorChange> additions;
  std::vector<MirrorChange> removals;
};

// Reuses the data mirrors that it can, and leaves those with nosync alone. Returns kRefused if it would have
// to delete a parity mirror with nosync.
Result<ConversionPlan> plan_conversion(const FileLayout& layout, const Policy& policy);

}  // namespace ridge
