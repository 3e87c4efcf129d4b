#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <vector>

#include "client/namespace/shard_caller.h"
#include "client/shared_result.h"
#include "transfer/blob_writer.h"

namespace ridge {

// The grants of one shard. It acquires the next grant before the present one runs out, renews those that have
// uncommitted blobs, and releases the rest so that their garbage is collected. An idle pool has no timer.
class GrantPool {
 public:
  GrantPool(ShardCaller& caller, ShardId shard_id) : caller_(caller), shard_id_(shard_id) {}

  // Starts acquiring a grant if few ids are left.
  void prefetch_grant();
  // Releases all grants. No GrantedBlobIds may exist.
  Task<> close();

 private:
  friend class GrantedBlobIds;

  struct Grant {
    GrantId id{};
    uint64_t next_index = 0;
    TimePoint retirement_time;  // No id is allocated from then on.
    uint64_t capability = 0;
  };

  void retire_grants();
  Task<Status> acquire_grant();
  Task<> maintain_grants(Duration interval);
  Task<> renew_grants();

  ShardCaller& caller_;
  ShardId shard_id_;
  std::deque<std::shared_ptr<Grant>> usable_grants_;
  std::vector<std::shared_ptr<Grant>> retired_grants_;
  std::shared_ptr<SharedResult<Status>> acquisition_;
  bool is_maintenance_running_ = false;
  Condition maintenance_requested_;
  TaskGroup tasks_;
};

// Allocates the blob ids of one chunk, and keeps their grants open for as long as it exists.
class GrantedBlobIds : public BlobIdSource {
 public:
  explicit GrantedBlobIds(GrantPool& pool) : pool_(pool) {}

  Task<Result<BlobId>> allocate_blob_id() override;
  uint64_t get_write_capability(BlobId blob_id) const override;
  // Call it after kGrantClosed, so that the next attempt uses other grants.
  void retire_grants();

 private:
  GrantPool& pool_;
  absl::InlinedVector<std::shared_ptr<GrantPool::Grant>, 1> grants_;
};

}  // namespace ridge
