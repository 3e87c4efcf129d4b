#pragma once

// Requests that tell a mount about other clients' changes to the files that it has open, because the kernel
// uses some of its cached state without asking the mount. Reads through the client library need none of this.

#include <vector>

#include "protocol/session_messages.h"

namespace ridge {

// A shard ends the watch of a session that takes longer to acknowledge a change.
inline constexpr Duration kWatchAcknowledgementTimeout = 3s;

struct WatchFilesReply {
  // If it differs from the request's, this is a new watch: any file may have changed, and the client opens
  // its files again before it acknowledges `sequence`.
  uint64_t watch_id = 0;
  uint64_t sequence = 0;
  std::vector<InodeId> changed_inode_ids;  // All that are not acknowledged.
};

// Acknowledges the changes up to `acknowledged_sequence`, and waits for some seconds for later ones. A
// session has at most one watch on a shard, which covers the files that it has open. Safe to retry.
struct WatchFilesRequest {
  static constexpr MethodId kMethod = 403;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = WatchFilesReply;

  RequestHeader header;
  uint64_t watch_id = 0;  // Of the last reply, or zero.
  uint64_t acknowledged_sequence = 0;
  bool should_end = false;  // Ends the watch, if it has `watch_id`, and returns at once.
};

// Follows a mutation whose reply has `is_watched`. Returns once each other session that watches the file has
// acknowledged the change or has lost its watch. Safe to retry.
struct NotifyWatchersRequest {
  static constexpr MethodId kMethod = 404;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = EmptyReply;

  RequestHeader header;
  InodeId inode_id{};
};

}  // namespace ridge
