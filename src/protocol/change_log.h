#pragma once

// The change log: what each shard has done to its inodes, kept on the targets so that it outlives the
// metadata. See docs/formats/backup.md.

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/namespace_types.h"
#include "rpc/message.h"

namespace ridge {

inline constexpr Duration kChangeLogRetention = 30 * 24h;
inline constexpr uint32_t kChangeLogCopyCount = 3;

// An inode after a change.
struct InodeChange {
  InodeId inode_id{};
  std::optional<Link> link;  // The first name, unless the inode was deleted.
  uint64_t data_generation = 0;
};

// The changes of one Raft log entry.
struct ChangeBatch {
  std::vector<InodeChange> changes;
};

// The contents of one blob.
struct ChangeLogPage {
  uint64_t first_sequence = 0;
  std::vector<ChangeBatch> batches;
  bool follows_restore = false;  // A restore skipped the sequence numbers before it.
};

// A shard stores it from the first backup on.
struct ChangeLogState {
  // The batches that are not yet on the targets.
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;
  bool follows_restore = false;
};

inline constexpr uint64_t kChangeLogGrantsPerDay = uint64_t{1} << 24;

// The upper half of a shard's grant ids is divided among the days. Returns the first id of the day of `time`.
inline GrantId get_change_log_grant_id(ShardId shard_id, WallTime time) {
  constexpr uint64_t kFirstSequence = uint64_t{1} << 41;
  const auto day = static_cast<uint64_t>(std::max(time.time_since_epoch(), Duration{}) / 24h);
  return make_grant_id(shard_id, kFirstSequence + day * kChangeLogGrantsPerDay);
}

// Makes a shard log its changes from now on. Safe to retry.
struct StartChangeLogRequest {
  static constexpr MethodId kMethod = 485;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;
};

}  // namespace ridge
