#pragma once

// The requests between shards about the fences of locks. Both are since format version 6.

#include <vector>

#include "protocol/session_messages.h"

namespace ridge {

// Fails with kIo if `fence` is invalid. After a success, no other owner gets one of its locks until
// `requester_id` has answered a RecallFencesRequest. Safe to retry.
struct CacheFenceRequest {
  static constexpr MethodId kMethod = 419;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  SessionId session_id{};  // That depends on the fence. Zero for a tree job.
  SessionFence fence;
  ShardId requester_id{};
};

// Discards the confirmations of the fences of `session_ids` on `lock_shard_id`. It returns once no lease
// hides a change that they have admitted. Safe to retry.
struct RecallFencesRequest {
  static constexpr MethodId kMethod = 429;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  ShardId lock_shard_id{};
  std::vector<SessionId> session_ids;
};

}  // namespace ridge
