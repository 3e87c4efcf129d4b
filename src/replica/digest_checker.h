#pragma once

#include <map>

#include "raft/node.h"
#include "replica/group_copy.h"
#include "runtime/task_group.h"

namespace ridge {

// Handles the digest points of one replica: it computes the digest at each, and reports a failure of the host
// if a majority disagrees. On the leader it also appends them.
class DigestChecker {
 public:
  // Empty until its digest point is applied, and forever if another leader drops that entry.
  using PendingCopy = std::shared_ptr<std::optional<GroupCopy>>;

  DigestChecker(ReplicaContext& context, ShardId shard_id, raft::Node& node, GroupStore& store);

  void tick();
  // Only for the leader. Appends a digest point.
  PendingCopy request_copy();
  // For a group that cannot commit a digest point. The copy is compared only with a second reading.
  Task<Result<PendingCopy>> take_unconfirmed_copy();
  // Call it when the last applied entry is a digest point.
  void handle_digest_point();
  Result<GetDigestRequest::Reply> get_digest(raft::Position position) const;

 private:
  Task<> check_digest();
  void schedule_check(Duration interval);

  ReplicaContext& context_;
  ShardId shard_id_;
  raft::Node& node_;
  GroupStore& store_;
  TimePoint next_check_time_;
  std::map<raft::Position, PendingCopy> pending_copies_;
  std::map<raft::Position, std::optional<GroupDigest>> digests_;  // The latest ones.
  TaskGroup checks_;
};

}  // namespace ridge
