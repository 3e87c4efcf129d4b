#pragma once

// Requests to the root group about the cluster's free space (docs/storage.md, "Space"). Safe to retry.

#include "base/ids.h"
#include "base/units.h"
#include "layout/chunk.h"
#include "rpc/message.h"

namespace ridge {

struct ShardSpace {
  // The copies and parity that the shard's chunks lack. Each domain count is at least that of any of them.
  std::vector<PoolDemand> demands;
  bool is_deleting = false;   // Blobs are about to be deleted.
  bool is_resyncing = false;  // Resync has work. It ends reservations, and releases overwritten contents.

  bool operator==(const ShardSpace&) const = default;
};

// A shard's leader sends it after a change, and periodically.
struct ReportSpaceRequest {
  static constexpr MethodId kMethod = 270;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;
  static constexpr Duration kMinInterval = 100ms;
  static constexpr Duration kMaxInterval = 5s;

  ShardId shard_id{};
  ShardSpace space;
};

struct ReserveSpaceReply {
  uint64_t map_epoch = 0;  // Of a map whose PoolInfo::reserved_bytes covers the report.
};

// A report that the root group applies before it replies.
struct ReserveSpaceRequest {
  static constexpr MethodId kMethod = 273;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = ReserveSpaceReply;

  ReportSpaceRequest report;
};

// Makes the root group probe a target now, because its free space differs much from the map's.
struct RefreshTargetRequest {
  static constexpr MethodId kMethod = 272;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = EmptyReply;

  TargetId target_id{};
};

struct GetSpaceActivityReply {
  // On any shard. See ShardSpace.
  bool is_deleting = false;
  bool is_resyncing = false;
};

// Asks whether space is about to become free. A negative reply first waits for the reports of recent changes.
struct GetSpaceActivityRequest {
  static constexpr MethodId kMethod = 271;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = GetSpaceActivityReply;
};

struct StartRebalancingReply {
  bool is_rebalancing = false;
};

// From a writer without space, to kRebalancingShard. Starts background rebalancing now, if it is due.
struct StartRebalancingRequest {
  static constexpr MethodId kMethod = 569;
  static constexpr Role kMinimumRole = Role::kUser;
  using Reply = StartRebalancingReply;

  std::optional<PoolId> pool_id;  // Since format version 6. Without it, any pool counts.
};

inline constexpr ShardId kRebalancingShard{1};

}  // namespace ridge
