#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "cluster/connection.h"
#include "meta/files/target_index.h"

namespace ridge {

struct BlobCheck {
  absl::flat_hash_set<BlobId> missing_blob_ids;
  TargetSet
      unreachable_target_ids;  // They are not up or did not answer. Their blobs are not in the set above.
};

// Asks all targets at once whether they have `blobs`. They verify the contents of those that are marked as
// missing, and with `should_read` of all. `lookup_timeout` is for each request that reads nothing.
Task<BlobCheck> check_blobs(ClusterConnection& connection, std::span<const BlobRef> blobs,
                            bool should_read = false, Duration lookup_timeout = CallOptions().timeout);

}  // namespace ridge
