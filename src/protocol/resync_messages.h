#pragma once

// Requests from a shard leader to the resync worker of a storage server, at kNodeRoute.

#include "layout/pools.h"
#include "layout/resync_plan.h"
#include "rpc/message.h"

namespace ridge {

// The blob ids that a task needs beyond PlanSize::blob_count, to fail over to other targets.
inline constexpr uint32_t kSpareBlobIdCount = 3;

struct ResyncChunkReply {
  ResyncResult result;
  // Why part of the plan is not in `result`. Empty if all of it is.
  std::string failure_reason;
  ErrorCode failure_code = ErrorCode::kInternal;
  // The time since a client of any shard last stored a blob on a target of the worker's thread.
  Duration writer_idle_time = Duration::max();
  // The blobs of a failed merge or atomic move, which the shard deletes at once. A retry may need their
  // space.
  std::vector<BlobRef> abandoned_blobs;
};

// Carries out a plan on a snapshot, and returns the new blobs once they are durable. The worker commits
// nothing: the leader applies the result. A retry needs new blob ids: a duplicate fails with kConflict.
struct ResyncChunkRequest {
  static constexpr MethodId kMethod = 600;
  static constexpr Role kMinimumRole = Role::kServer;
  using Reply = ResyncChunkReply;

  uint64_t map_epoch = 0;  // The worker's map must be at least this new.
  Chunk chunk;             // Normalized.
  ResyncPlan plan;
  BlobId first_blob_id{};  // Consecutive ids of one open grant.
  uint32_t blob_id_count = 0;
  std::vector<TargetId> excluded_target_ids;  // They take none of the new blobs.
  std::vector<TargetId> suspect_target_ids;   // They did not answer the shard, so they are the last choice.
  MirrorPools mirror_pools;
};

}  // namespace ridge
