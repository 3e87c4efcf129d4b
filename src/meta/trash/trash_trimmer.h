#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "meta/shard.h"
#include "protocol/trash_messages.h"

namespace ridge {

inline constexpr Duration kTrashSurveyTimeout = 3s;

// On kTrashLimitShard, selects the oldest files of all shards when a pool's trash is above its limit, or a
// writer needs space on full targets.
class TrashTrimmer {
 public:
  explicit TrashTrimmer(Shard& shard) : shard_(shard) {}

  Task<Result<TrimTrashRequest::Reply>> trim_pool(const Identity& identity, TrimTrashRequest request);

 private:
  struct Pool {
    Semaphore mutex{1};
    uint64_t stored_bytes = 0;                 // At the last survey.
    TimePoint survey_time = TimePoint::min();  // When that began.
  };

  // A round purges files on some targets, and lasts until their blobs are deleted.
  enum class RoundPhase : uint8_t { kIdle, kSelecting, kDeleting };

  struct TargetRounds {
    RoundPhase phase = RoundPhase::kIdle;
    int round_count = 0;                       // Of the consecutive rounds that have purged files.
    TimePoint end_time = TimePoint::min();     // Of the last of those.
    uint64_t round_id = 0;                     // Of the same round.
    TimePoint empty_until = TimePoint::min();  // Until then the target counts as having no trash.
  };

  struct PurgeResult {
    uint64_t stored_bytes = 0;  // Of the pool's trash, including `purged_bytes`.
    uint64_t purged_bytes = 0;
    std::set<ShardId> shard_ids;  // Those that have purged files.
  };

  // Returns the stored bytes of the pool's trash.
  Task<uint64_t> enforce_limit(PoolId pool_id);
  // Returns TrimTrashRequest::Reply::may_gain_space.
  Task<bool> free_target_space(PoolId pool_id, std::vector<TargetId> target_ids, uint64_t known_round_id);
  Task<> wait_for_deletions(std::set<ShardId> shard_ids);
  Task<> run_round(PoolId pool_id, std::vector<TargetId> target_ids);
  void set_phase(std::span<const TargetId> target_ids, RoundPhase phase);
  // Purges `demanded_bytes` on `target_ids`, or without targets what exceeds the pool's limit.
  Task<PurgeResult> purge_oldest_files(PoolId pool_id, std::vector<TargetId> target_ids,
                                       uint64_t demanded_bytes);
  // Returns an empty survey for a shard that does not answer.
  Task<SurveyTrashRequest::Reply> survey_shard(ShardId shard_id, SurveyTrashRequest request);

  Shard& shard_;
  std::map<PoolId, Pool> pools_;
  absl::btree_map<TargetId, TargetRounds> rounds_;
  // Of the last round that has ended. Those of an earlier leader are lower.
  uint64_t round_id_ = shard_.get_leadership().get_term() << 32;
  Condition phase_changed_;
  TaskGroup tasks_;
};

}  // namespace ridge
