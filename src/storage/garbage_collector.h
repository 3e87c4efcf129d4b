#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>

#include "protocol/collection_messages.h"
#include "runtime/task_group.h"
#include "storage/blob_store.h"

namespace ridge::storage {

// Deletes the blobs that no layout references or can come to reference. It asks the shards about each grant
// with a new blob until the grant is closed, and otherwise sends nothing between its periodic audits.
// An audit covers the change log, which expires by date, and a bounded share of the other grants.
class GarbageCollector {
 public:
  // Sends a request to a shard.
  using GrantQuery = std::function<Task<Result<GetGrantStatesReply>>(ShardId, GetGrantStatesRequest)>;

  // The mean time between two requests about an open grant.
  static constexpr Duration kRoundInterval = 10s;
  static constexpr size_t kMaxAuditedGrantCount = 1024;

  // Starts with a full pass, because deletions are not durable.
  GarbageCollector(BlobStore& store, GrantQuery query, Duration max_audit_interval = 6h);

  // Call it after the blob is in the index.
  void record_put(BlobId blob_id);
  // Checks all grants, for a target that may have missed deletions.
  void request_full_pass();
  // Asks about the grants of recent puts now, and starts a pending full pass, for a target that is full.
  void request_round();
  // True while deleted blobs may count as live because a full pass is due or awaits the reply of a shard.
  bool is_full_pass_pending() const;

 private:
  Task<> run_rounds();
  Task<> begin_full_pass();
  // Adds up to `max_count` of the grants with a blob in [first_id, last_id]. Returns where to continue, or
  // zero.
  Task<BlobId> add_grants(BlobId first_id, BlobId last_id, size_t max_count = SIZE_MAX);
  Task<> add_audited_grants();
  void start_shard_tasks();
  Task<> reconcile_shard(ShardId shard_id);
  void apply_grant_state(const GrantState& state);

  BlobStore& store_;
  GrantQuery query_;
  // The grants that have not been seen closed since their last put, with the earliest time to ask.
  absl::btree_map<GrantId, TimePoint> pending_grants_;
  absl::flat_hash_set<ShardId> active_shard_ids_;
  bool needs_full_pass_ = true;
  bool is_listing_grants_ = false;
  // The grants of the last full pass whose state no shard has reported yet.
  absl::btree_set<GrantId> unverified_grant_ids_;
  TimePoint full_pass_deadline_ = TimePoint::min();
  Condition full_pass_expedited_;
  Duration max_audit_interval_;
  TimePoint next_audit_time_;
  BlobId audit_cursor_{};
  TimePoint next_requested_round_time_ = TimePoint::min();
  Condition work_added_;
  // Bounds the memory of the replies.
  Semaphore query_slots_;
  TaskGroup shard_tasks_;
  TaskGroup tasks_;
};

}  // namespace ridge::storage
