#pragma once

#include "replica/digest_checker.h"

namespace ridge {

// Sends snapshots of one group to the members that its log cannot bring up to date.
class SnapshotSender {
 public:
  SnapshotSender(ReplicaContext& context, ShardId shard_id, raft::Node& node, DigestChecker& digest_checker)
      : context_(context), shard_id_(shard_id), node_(node), digest_checker_(digest_checker) {}

  void tick();
  // Receivers need the entries after this index once they have their snapshots. UINT64_MAX without receivers.
  uint64_t get_pinned_index() const;

 private:
  bool needs_snapshot(MetaNodeId member_id) const;
  Task<> run_transfer(GroupMember receiver);
  Task<Result<DigestChecker::PendingCopy>> take_copy(MetaNodeId receiver_id);
  Task<Status> send_snapshot(const GroupMember& receiver);
  // Stores a failure in `status`.
  Task<> send_part(const GroupMember& receiver, SnapshotPartRequest request, Status& status);

  ReplicaContext& context_;
  ShardId shard_id_;
  raft::Node& node_;
  DigestChecker& digest_checker_;
  std::map<MetaNodeId, uint64_t> pinned_indexes_;  // Of each transfer.
  TaskGroup transfers_;
};

}  // namespace ridge
