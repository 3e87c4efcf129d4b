#pragma once

// The requests between the replica hosts of two nodes, at kReplicaRoute. A host refuses a request whose
// `receiver_id` is not its own, because a node with an empty disk reuses the address of its predecessor.

#include "raft/types.h"
#include "rpc/message.h"

namespace ridge {

struct GroupMessage {
  ShardId shard_id{};
  raft::Message message;
};

// Carries the messages of all groups of one thread. It is not retried, and a duplicate is harmless.
struct RaftMessagesRequest {
  static constexpr MethodId kMethod = 100;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    std::vector<GroupMessage> messages;  // Acknowledgements, of this request or of others.
  };

  raft::Member sender;
  MetaNodeId receiver_id{};
  std::vector<GroupMessage> messages;
};

// One part of a snapshot. Part zero starts a transfer and cancels the previous one. Once it has succeeded,
// several parts may be in flight. A part that is repeated fails with kConflict, and the sender starts again.
struct SnapshotPartRequest {
  static constexpr MethodId kMethod = 101;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  MetaNodeId receiver_id{};
  ShardId shard_id{};
  uint64_t term = 0;
  uint64_t transfer_id = 0;
  uint64_t part_index = 0;
  bool is_last = false;
  raft::SnapshotMetadata snapshot;
  uint32_t checksum = 0;
  ByteChain write_list;
};

// Summarizes all pairs of a group.
struct GroupDigest {
  uint64_t key_count = 0;
  uint64_t hash = 0;

  bool operator==(const GroupDigest&) const = default;
};

// Asks for the receiver's digest at a digest point. Fails with kBusy if the receiver has yet to reach the
// point, and with kNotFound if it will never have that digest. Safe to retry.
struct GetDigestRequest {
  static constexpr MethodId kMethod = 102;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    std::optional<GroupDigest> digest;  // Absent while it is being computed.
  };

  MetaNodeId receiver_id{};
  ShardId shard_id{};
  raft::Position position;
};

}  // namespace ridge
