#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "client/client_context.h"

namespace ridge {

// The bytes that one handle has committed since its last successful sync. They may be lost before the next.
struct UnsyncedRanges {
  void add_ranges(const RangeList& file_ranges);

  std::shared_ptr<const ClusterMap> initial_map;        // From before the first commit.
  Generation generation = 0;                            // Of the last commit.
  absl::btree_map<ChunkIndex, RangeList> chunk_ranges;  // They have file offsets.
};

// Returns kDataUnavailable if a byte of `ranges` is lost.
Task<Status> check_ranges_are_intact(ClientContext& context, Credentials credentials, InodeId inode_id,
                                     UnsyncedRanges ranges);

}  // namespace ridge
