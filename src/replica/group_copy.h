#pragma once

#include "replica/context.h"
#include "replica/group_store.h"
#include "replica/messages.h"

namespace ridge {

// Reads the contents of a group at a digest point, and compares them with those of the other voters. It may
// outlive its replica.
class GroupCopy {
 public:
  // `store` has just applied a digest point.
  GroupCopy(ReplicaContext& context, ShardId shard_id, GroupStore& store);

  const raft::SnapshotMetadata& get_metadata() const { return metadata_; }

  // Returns the last part only once another voter has reported the same digest, if there is one other than
  // `receiver_id`. So a copy that lacks keys or has wrong ones never becomes complete.
  Task<Result<StoreSnapshot::Part>> read_verified_part(MetaNodeId receiver_id = {});

  // Makes read_verified_part() compare with `digest` instead of asking the voters.
  void set_expected_digest(GroupDigest digest) { expected_digest_ = digest; }

  // Reads all parts.
  Task<Result<GroupDigest>> compute_digest();
  // Call it after compute_digest(). Fails with kCorrupt if a majority of the voters agree on another digest.
  Task<Status> compare_with_majority();

 private:
  Task<Result<StoreSnapshot::Part>> read_part();
  Task<Result<GroupDigest>> fetch_digest(GroupMember voter);
  // Returns the digests of the other voters that answer, early if one of them equals this copy's.
  Task<std::vector<GroupDigest>> fetch_digests(MetaNodeId excluded_id);
  Task<> collect_digest(GroupMember voter, std::vector<GroupDigest>& digests);
  Error make_mismatch_error(const GroupDigest& other_digest) const;

  ReplicaContext& context_;
  ShardId shard_id_;
  raft::SnapshotMetadata metadata_;
  std::unique_ptr<StoreSnapshot> snapshot_;
  std::optional<GroupDigest> expected_digest_;
  GroupDigest digest_;  // Of the parts that were read.
};

}  // namespace ridge
