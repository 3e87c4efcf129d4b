#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "layout/chunk.h"
#include "layout/file_layout.h"
#include "runtime/runtime.h"

namespace ridge {

// Committed bytes that no sync has confirmed. They may lose blobs before the next.
class UnsyncedRanges {
 public:
  // The commit of `generation` has added `file_ranges`, whose store began at `store_time`.
  void add_ranges(const RangeList& file_ranges, Generation generation, TimePoint store_time);
  // Forgets the chunks without a commit after `generation`.
  void record_sync(Generation generation);
  // Moves the chunks whose last commit a restore has undone to get_undone_ranges(). Call it with the layout
  // of each commit, before add_ranges().
  void record_restores(std::span<const DiscardedGenerations> restores);
  // A later change has replaced `file_ranges`, so their loss no longer matters.
  void remove_undone_ranges(const RangeList& file_ranges);
  // The same for a truncation or a hole, which also leaves nothing to confirm.
  void remove_range(ByteRange file_range);

  bool empty() const { return chunks_.empty(); }
  RangeList get_ranges() const;
  const RangeList& get_undone_ranges() const { return undone_ranges_; }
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
  RangeList undone_ranges_;
};

}  // namespace ridge
