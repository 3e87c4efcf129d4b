#pragma once

#include <deque>

#include "meta/files/reclamation/grant_table.h"
#include "runtime/task_group.h"

namespace ridge {

// Supplies the ids of the blobs that resync workers write.
class ResyncBlobIdAllocator {
 public:
  ResyncBlobIdAllocator(Leadership& leadership, GrantTable& grant_table)
      : leadership_(leadership), grant_table_(grant_table) {}

  // Returns the first of `count` consecutive ids of a committed grant of kLeaderSession.
  Task<BlobId> allocate_blob_ids(uint32_t count);

 private:
  struct LeaderGrant {
    GrantId id{};
    uint64_t used_count = 0;
    TimePoint retirement_time;
  };

  std::optional<BlobId> take_blob_ids(uint32_t count);
  Task<> open_grants();

  Leadership& leadership_;
  GrantTable& grant_table_;
  std::deque<LeaderGrant> grants_;
  Condition grants_opened_;
  TaskGroup grant_opener_;
};

}  // namespace ridge
