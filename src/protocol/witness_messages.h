#pragma once

// Between a metadata thread and its witnesses: see "Witnesses" in docs/replication.md.

#include <optional>
#include <tuple>
#include <vector>

#include "rpc/message.h"

namespace ridge {

// A target serves it as soon as its disk is open, also while the root group has no leader.
constexpr Route get_witness_route(TargetId target_id) { return Route{1U << 31 | to_integer(target_id)}; }

// A group that has had a restore or an override. See raft/incarnation.h.
struct GroupIncarnation {
  ShardId shard_id{};
  uint64_t incarnation = 0;

  bool operator==(const GroupIncarnation&) const = default;
};

// What a group has committed. See "A sole voter's old disk" in docs/replication.md.
struct GroupProgress {
  ShardId shard_id{};
  uint64_t incarnation = 0;
  uint64_t configuration_epoch = 0;
  // Both are zero if the group has several voters.
  MetaNodeId sole_voter_id{};
  uint64_t index = 0;

  // It never falls while the group keeps its disks.
  auto get_rank() const { return std::tuple(incarnation, configuration_epoch, index); }
  bool operator==(const GroupProgress&) const = default;
};

// Raises the witness's values to these, and returns the result. The witness stores them in the background.
// Safe to retry.
struct RecordDiskSequenceRequest {
  static constexpr MethodId kMethod = 320;
  static constexpr Role kMinimumRole = Role::kServer;
  struct Reply {
    uint64_t sequence = 0;
    std::vector<GroupIncarnation> incarnations;  // From all metadata threads.
    std::vector<GroupProgress> groups;           // Since format version 6. The highest of each group.
    // Since format version 6. The groups whose progress it has received since its own start.
    std::vector<ShardId> current_shard_ids;
  };

  MetaNodeId node_id{};  // Zero if the request has no sequence.
  uint32_t thread_index = 0;
  uint64_t sequence = 0;                       // It is durable on that thread's disk.
  std::vector<GroupIncarnation> incarnations;  // Of committed entries.
  // Since format version 6.
  std::optional<GroupProgress> progress;
  // The sender has started the incarnation of `progress`. A wrong clock may have given it a lower number.
  bool should_replace_progress = false;
};

}  // namespace ridge
