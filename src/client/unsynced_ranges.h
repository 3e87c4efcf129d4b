#pragma once

#include <absl/container/btree_map.h>

#include "layout/chunk.h"
#include "runtime/runtime.h"

namespace ridge {

// Committed bytes that no sync has confirmed. They may lose blobs before the next.
class UnsyncedRanges {
 public:
  // The commit of `generation` has added `file_ranges`, whose store began at `store_time`.
  void add_ranges(const RangeList& file_ranges, Generation generation, TimePoint store_time);
  // Forgets the chunks without a commit after `generation`.
  void record_sync(Generation generation);

  bool empty() const { return chunks_.empty(); }
  RangeList get_ranges() const;
  // These two are lower bounds for all ranges, and the maximum value if there are none.
  TimePoint get_first_store_time() const;
  Generation get_first_generation() const;

 private:
  struct ChunkRanges {
    RangeList file_ranges;
    Generation first_generation = 0;
    Generation last_generation = 0;
    TimePoint first_store_time = TimePoint::max();
  };

  absl::btree_map<ChunkIndex, ChunkRanges> chunks_;
};

}  // namespace ridge
