#pragma once

#include <absl/container/btree_map.h>

#include "meta/namespace/namespace.h"
#include "protocol/trash_messages.h"

namespace ridge {

// Purges the shard's expired entries. On kTrashLimitShard it also selects the oldest files of all shards when
// a pool's trash is above its limit, or a writer needs the space.
class TrashPurger {
 public:
  explicit TrashPurger(Namespace& services);

  void add_handlers(RpcService& service);

  Task<Result<TrimTrashRequest::Reply>> trim_pool(const Identity& identity, TrimTrashRequest request);
  Task<Result<SurveyTrashRequest::Reply>> survey_pool(const Identity& identity, SurveyTrashRequest request);
  Task<Result<FindTrashChildrenRequest::Reply>> find_children(const Identity& identity,
                                                              FindTrashChildrenRequest request);

 private:
  using Survey = SurveyTrashRequest::Reply;

  struct Pool {
    Semaphore mutex{1};
    uint64_t stored_bytes = 0;                 // At the last survey.
    TimePoint survey_time = TimePoint::min();  // When that began.
    uint64_t demanded_bytes = 0;               // What is still to be purged for writers.
    TimePoint next_demand_time = TimePoint::min();
  };

  // A shard that has never had an entry in this term runs no timer.
  Task<> wait_for_first_entry();
  Task<> purge_expired_entries();
  // Purges those of the removed `directories` that have no entry on any shard, and postpones the others.
  Task<> purge_empty_directories(std::vector<TrashRecord> directories);
  // If the shard does not answer, it returns a child for each directory.
  Task<FindTrashChildrenRequest::Reply> find_shard_children(ShardId shard_id,
                                                            FindTrashChildrenRequest request);
  Task<> request_trims();
  Task<> purge_oldest_files(PoolId pool_id, Pool& pool);
  // Returns an empty survey for a shard that does not answer.
  Task<Survey> survey_shard(ShardId shard_id, SurveyTrashRequest request);

  Namespace& services_;
  Shard& shard_ = services_.shard;
  TrashTable& table_ = services_.lifetime.get_trash();
  absl::btree_map<PoolId, std::unique_ptr<Pool>> pools_;
  TaskGroup tasks_;
};

}  // namespace ridge
