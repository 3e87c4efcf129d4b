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

// Describes the data mirrors without nosync. The geometry is that of the first one with parity.
Policy get_file_policy(const FileLayout& layout);

// Reuses the data mirrors that are in the pools of `policy` as far as it can, and leaves those with nosync
// alone. Returns kRefused if it would have to delete a parity mirror with nosync.
Result<ConversionPlan> plan_conversion(const FileLayout& layout, const Policy& policy);

}  // namespace ridge
