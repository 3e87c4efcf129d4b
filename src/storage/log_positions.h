#pragma once

#include <vector>

#include "base/ids.h"
#include "storage/list_file.h"

namespace ridge::storage {

// The file "log-positions": the last known page of each shard's change log. See RecordLogPositionRequest.
class LogPositions {
 public:
  explicit LogPositions(const TargetDirectory& directory);

  Task<> load_file();
  // Returns zero if no page is known.
  BlobId get_last_page(ShardId shard_id) const;
  void record_page(BlobId blob_id);

 private:
  struct Contents {
    std::vector<BlobId> page_blob_ids;  // By shard id.
  };

  const TargetDirectory& directory_;
  Contents contents_;
  ListFile file_;
};

}  // namespace ridge::storage
