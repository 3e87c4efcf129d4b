#pragma once

#include "meta/quota/move_announcer.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/quota/reservation_poller.h"
#include "meta/quota/usage_checker.h"
#include "rpc/server.h"

namespace ridge {

// The requests about quotas and usage, and what a move of a directory means for them.
class QuotaService {
 public:
  explicit QuotaService(Shard& shard);

  void add_handlers(RpcService& service);

  // By this shard's copy of the table. Neither that nor the result changes while the move lock is shared.
  Task<Result<bool>> have_same_trees(InodeId first_directory_id, InodeId second_directory_id);
  // The caller holds the move lock exclusively. Returns an id for the move if that changes the directory's
  // trees, otherwise zero. Fails with kQuotaExceeded if the directory does not fit a new tree.
  Task<Result<uint64_t>> check_directory_move(InodeId directory_id, InodeId old_parent_id,
                                              InodeId new_parent_id);
  // On kQuotaShard, in the transaction that applies such a move.
  void record_directory_move(Transaction& transaction, uint64_t move_id);
  // Returns once every shard follows the present table.
  Task<Status> publish_table();

 private:
  Task<Result<EmptyReply>> set_quota(const Identity& identity, SetQuotaRequest request);
  Task<Result<TreeReport>> get_quota(const Identity& identity, GetQuotaRequest request);
  Task<Result<TreeReport>> get_owner_quota(const Identity& identity, GetOwnerQuotaRequest request);
  Task<Result<GetSpaceLimitsRequest::Reply>> get_space_limits(const Identity& identity,
                                                              GetSpaceLimitsRequest request);
  Task<Result<ListQuotasRequest::Reply>> list_quotas(const Identity& identity, ListQuotasRequest request);
  Task<Result<ListOwnerUsageRequest::Reply>> list_owners(const Identity& identity,
                                                         ListOwnerUsageRequest request);
  Task<Result<QuotaTable>> get_table(const Identity& identity, GetQuotaTableRequest request);
  Task<Result<GetTreeUsageRequest::Reply>> get_tree_usage(const Identity& identity,
                                                          GetTreeUsageRequest request);

  Task<Status> check_directory(InodeId inode_id);
  Task<std::vector<InodeId>> list_removed_trees();
  Result<EmptyReply> apply_quota(Transaction& transaction, const SetQuotaRequest& request,
                                 std::span<const InodeId> removed_tree_ids);
  Result<EmptyReply> apply_owner_quota(Transaction& transaction, const SetQuotaRequest& request);
  Task<Result<std::vector<TreeReport>>> describe_trees(std::vector<InodeId> tree_ids);
  // Concurrent calls for the same trees share one call of describe_trees() that began after them.
  Task<Result<std::vector<TreeReport>>> describe_trees_once(std::vector<InodeId> tree_ids);
  void commit_table(Transaction& transaction, QuotaTable table, bool changes_trees, uint64_t move_id = 0);
  Task<> publish_changes();

  Shard& shard_;
  TreeTracker& tracker_ = shard_.get_quotas().get_tracker();
  UsageChecker checker_{shard_, tracker_};
  MoveAnnouncer move_announcer_{shard_, tracker_};
  ReservationPoller reservation_poller_{shard_.get_connection()};
  // A job's ranks call statfs(2) at once, and each description asks all shards.
  Semaphore description_mutex_{1};
  uint64_t description_count_ = 0;
  uint64_t last_description_number_ = 0;
  std::vector<TreeReport> last_description_;
  Condition table_changed_;
  TaskGroup tasks_;
};

}  // namespace ridge
