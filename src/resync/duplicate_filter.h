#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/ids.h"

namespace ridge {

// Recognizes a repeated ResyncChunkRequest by its first blob id. A second run could store a live blob id on
// another target, where no deletion would name it. A shard issues rising ids, so the filter keeps only the
// highest of each shard, and rejects any below them.
class DuplicateFilter {
 public:
  // A request that this many later ones have overtaken is rejected too. Its shard retries with new ids.
  static constexpr size_t kWindowSize = 32;

  // Returns true at most once for each id.
  bool try_admit(BlobId first_blob_id) {
    absl::btree_set<BlobId>& window = windows_[get_shard_id(first_blob_id)];
    if (!window.insert(first_blob_id).second) return false;
    return window.size() <= kWindowSize || window.extract(window.begin()).value() != first_blob_id;
  }

 private:
  absl::btree_map<ShardId, absl::btree_set<BlobId>> windows_;
};

}  // namespace ridge
