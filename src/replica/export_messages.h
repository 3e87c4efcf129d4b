#pragma once

// Requests that copy a group out of its leader, at kReplicaRoute.
//
// Copies of several groups are one consistent cut if every PauseGroupRequest has succeeded before any
// StartExportRequest is sent, and all of those succeed.

#include "raft/types.h"
#include "rpc/message.h"

namespace ridge {

// The leader stops appending transactions for at most a few seconds, and replies once its log is applied.
// It cancels the group's previous export. Fails with kNotLeader on other nodes. Safe to retry.
struct PauseGroupRequest {
  static constexpr MethodId kMethod = 110;
  static constexpr Role kMinimumRole = Role::kAdmin;
  using Reply = EmptyReply;

  ShardId shard_id{};
  uint64_t export_id = 0;  // Random, and new for each attempt.
};

// Takes the copy and ends the pause. Fails with kConflict if the pause has ended, so also for a retry.
struct StartExportRequest {
  static constexpr MethodId kMethod = 111;
  static constexpr Role kMinimumRole = Role::kAdmin;
  struct Reply {
    raft::Position position;
  };

  ShardId shard_id{};
  uint64_t export_id = 0;
};

// Returns the next keys of the copy. Fails with kConflict for a retry, or if the export was idle for minutes.
// The last part is returned only once another replica has confirmed the digest of the whole copy.
struct ReadExportRequest {
  static constexpr MethodId kMethod = 112;
  static constexpr Role kMinimumRole = Role::kAdmin;
  struct Reply {
    bool is_last = false;
    uint32_t checksum = 0;
    ByteChain write_list;  // See replica/write_list.h.
  };

  ShardId shard_id{};
  uint64_t export_id = 0;
  uint64_t part_index = 0;
};

}  // namespace ridge
