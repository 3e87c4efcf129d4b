#pragma once

#include "base/result.h"

namespace ridge {

// Counts the uploads of one put that mirror commands have made useless. A layout hold prevents the second
// one, unless the upload outlasts it.
class LayoutConflictCounter {
 public:
  // Returns kConflict once the put must give up.
  Status count_conflict() {
    if (++conflict_count_ < kMaxConflictCount) return {};
    return make_error(
        ErrorCode::kConflict,
        "the file's mirrors changed during each of {} uploads, so its contents were not changed; "
        "repeat the put after the mirror commands on it have ended",
        kMaxConflictCount);
  }

 private:
  static constexpr int kMaxConflictCount = 16;

  int conflict_count_ = 0;
};

}  // namespace ridge
