#pragma once

#include "meta/namespace/namespace.h"
#include "meta/trash/trash_trimmer.h"

namespace ridge {

// Purges the shard's expired entries, and the files that TrashTrimmer selects.
class TrashPurger {
 public:
  explicit TrashPurger(Namespace& services);

  void add_handlers(RpcService& service);

  Task<Result<SurveyTrashRequest::Reply>> survey_pool(const Identity& identity, SurveyTrashRequest request);
  Task<Result<FindTrashChildrenRequest::Reply>> find_children(const Identity& identity,
                                                              FindTrashChildrenRequest request);
  Task<Result<EmptyReply>> wait_for_deletions(const Identity& identity, WaitForDeletionsRequest request);

 private:
  // A shard that has never had an entry in this term runs no timer.
  Task<> wait_for_first_entry();
  Task<> purge_expired_entries();
  // Follows TrashShares::find_trim_target().
  Task<> trim_largest_shares();
  // Purges the entries that expire first, of the owners with more than `target_bytes`.
  Task<> trim_shares(uint64_t target_bytes);
  // True while a full disk is expected to get room without the smaller shares.
  bool is_trim_effective() const;
  // Purges those of the removed directories that have no entry on any shard, and postpones the others.
  Task<> purge_empty_directories(std::vector<TrashEntryId> directory_ids);
  // If the shard does not answer, it returns a child for each directory.
  Task<FindTrashChildrenRequest::Reply> find_shard_children(ShardId shard_id,
                                                            FindTrashChildrenRequest request);
  Task<> request_trims();

  Namespace& services_;
  Shard& shard_ = services_.shard;
  TrashTable& table_ = services_.lifetime.get_trash();
  TrashTrimmer trimmer_{shard_};
  TimePoint last_trim_time_ = TimePoint::min();  // When trim_shares() last purged an entry.
  bool is_trim_stalled_ = false;                 // Its last call has purged none.
  TaskGroup tasks_;
};

}  // namespace ridge
