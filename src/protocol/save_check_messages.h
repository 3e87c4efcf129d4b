#pragma once

// The request with which a sync, a close or an upload confirms bytes that it committed earlier.

#include "layout/file_layout.h"
#include "layout/ranges.h"
#include "protocol/session_messages.h"

namespace ridge {

inline constexpr size_t kMaxCheckedRangeCount = 16384;

struct CheckSavedRangesReply {
  // The bytes below it are in `lost_ranges` or meet the requirements. Send the request again for the others.
  uint64_t end_offset = 0;
  RangeList lost_ranges;  // File offsets.
  // Why the chunk at `end_offset` does not meet them yet. Absent if the shard has only ended a page.
  std::optional<Error> obstacle;
  bool is_file_intact = false;  // All of its bytes meet them, so the fields above are not set.
  std::vector<DiscardedGenerations> discarded_generations;  // Of the layout.
  bool needs_resync = false;                                // The file has immediate sync and a stale mirror.
};

// Checks `ranges` in the file's present layout. With SyncMode::kImmediate, the targets of their blobs must
// answer during the request, and the shard replaces the other blobs of a chunk that has no redundancy without
// them. It needs read or write access. Its sequence number is zero, and it is safe to retry.
struct CheckSavedRangesRequest {
  static constexpr MethodId kMethod = 515;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = CheckSavedRangesReply;

  RequestHeader header;
  InodeId inode_id{};
  RangeList ranges;                 // File offsets. At most kMaxCheckedRangeCount.
  bool should_be_readable = false;  // Bytes that only need a target that is down are an obstacle too.
  uint64_t map_epoch = 0;           // Of the client's cluster map.
  uint32_t retry_count = 0;         // Since the last progress. It extends the timeout for the targets.
};

}  // namespace ridge
