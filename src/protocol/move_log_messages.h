#pragma once

#include <vector>

#include "protocol/session_messages.h"

namespace ridge {

inline constexpr size_t kMaxMoveLogRootCount = 65536;

struct ListMovedInodesReply {
  std::vector<InodeId> file_ids;
  std::vector<InodeId> directory_ids;
  // The shard knows every move of this much time before the request. It is at most `max_age`.
  Duration covered_age{};
  uint64_t next_cursor = 0;  // Zero at the end.
};

// Lists the regular files and directories below `root_ids` that were renamed or linked recently, and that a
// walk may therefore have missed. Errors: kConflict if the shard no longer has the moves at `cursor`.
struct ListMovedInodesRequest {
  static constexpr MethodId kMethod = 529;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = ListMovedInodesReply;

  std::vector<InodeId> root_ids;  // At most kMaxMoveLogRootCount directories.
  Duration max_age{};
  uint64_t cursor = 0;  // Zero in the first call, then that of the previous reply.
};

}  // namespace ridge
