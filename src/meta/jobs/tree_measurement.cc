#include "meta/jobs/tree_measurement.h"

#include <deque>

#include "base/simulation_hooks.h"
#include "meta/jobs/step_runner.h"
#include "meta/namespace/operations.h"
#include "meta/prefetching_transaction.h"

namespace ridge {
namespace {

void add_result(TreePageResult& sum, const TreePageResult& result) {
  sum.totals.add_saturated(result.totals);
  sum.linked_files.insert(sum.linked_files.end(), result.linked_files.begin(), result.linked_files.end());
}

Result<TreePageResult> measure_inodes(Shard& shard, Transaction& transaction,
                                      std::span<const InodeId> inode_ids) {
  TreePageResult result;
  for (const InodeId inode_id : inode_ids) {
    const Result<Inode> inode = load_unlocked_inode(shard, transaction, inode_id);
    if (inode.has_error_code(ErrorCode::kStaleHandle)) continue;
    RIDGE_TRY(inode);
    if (inode->links.size() > 1 && !RIDGE_IS_BUG_PLANTED("totals-count-each-link"))
      result.linked_files.push_back({inode_id, get_tree_totals(*inode)});
    else
      result.totals.add_saturated(get_tree_totals(*inode));
  }
  return result;
}

}  // namespace

Task<Status> measure_tree_files(TreeStep& step, std::span<const NamedEntry> files, TreePageResult& result) {
  absl::btree_map<ShardId, MeasureFilesRequest> requests;
  for (const auto& [name, entry] : files) {
    if (entry.type == FileType::kRegular)
      requests[get_shard_id(entry.inode_id)].inode_ids.push_back(entry.inode_id);
  }
  std::vector<Task<Result<TreePageResult>>> calls;
  for (auto& [shard_id, request] : requests) {
    std::ranges::sort(request.inode_ids);  // Neighbouring inodes share blocks of the store.
    calls.push_back(step.get_services().shard.get_connection().call_shard(shard_id, request));
  }
  for (const Result<TreePageResult>& reply : co_await when_all(std::move(calls))) {
    RIDGE_CO_TRY(reply);
    add_result(result, *reply);
  }
  result.success_count = files.size();
  co_return {};
}

Task<Result<TreePageResult>> handle_measure_files(Shard& shard, const Identity& identity,
                                                  MeasureFilesRequest request) {
  TreePageResult sum;
  std::deque<ReplyBarrier> barriers;
  for (std::span<const InodeId> inode_ids = request.inode_ids; !inode_ids.empty();) {
    const auto turn_ids = inode_ids.first(std::min(inode_ids.size(), kTreeTurnEntryCount));
    inode_ids = inode_ids.subspan(turn_ids.size());
    co_await shard.wait_for_scan_turn();
    const auto measure = [&](RequestContext& context) {
      PrefetchingTransaction transaction(context.transaction, {turn_ids.begin(), turn_ids.end()});
      return measure_inodes(shard, transaction, turn_ids);
    };
    RIDGE_CO_ASSIGN(
        const TreePageResult result,
        co_await shard.run_read<TreePageResult>(identity, {}, InodeId{}, measure, &barriers.emplace_back()));
    add_result(sum, result);
  }
  for (ReplyBarrier& barrier : barriers) co_await *barrier;
  co_return sum;
}

Task<Result<GetTreeTotalsRequest::Reply>> handle_get_tree_totals(Shard& shard, const Identity& identity,
                                                                 GetTreeTotalsRequest request) {
  using Reply = GetTreeTotalsRequest::Reply;
  const auto read_inode = [&](RequestContext& context) -> Result<Reply> {
    RIDGE_ASSIGN(const Inode inode, load_unlocked_inode(shard, context.transaction, request.inode_id));
    if (!inode.directory) return Reply{get_tree_totals(inode)};
    RIDGE_TRY(check_access(context.caller, inode, kReadAccess | kExecuteAccess));
    return Reply();
  };
  RIDGE_CO_ASSIGN(Reply reply,
                  co_await shard.run_read<Reply>(identity, request.header, request.inode_id, read_inode));
  if (reply.totals) co_return reply;
  TreeTracker& tracker = shard.get_quotas().get_tracker();
  RIDGE_CO_TRY(co_await tracker.refresh_table());
  if (tracker.find_quota(request.inode_id) == nullptr) co_return reply;
  RIDGE_CO_ASSIGN(const std::vector<Usage> usages, co_await tracker.collect_usage({request.inode_id}));
  const Usage& usage = usages.front();
  if (usage.foreign_link_count == 0 && usage.byte_count_high == 0) reply.totals = usage.totals;
  co_return reply;
}

}  // namespace ridge
