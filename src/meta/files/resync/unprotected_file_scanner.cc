#include "meta/files/resync/unprotected_file_scanner.h"

#include <numeric>

#include "base/simulation_hooks.h"
#include "meta/files/repair/outage_counter.h"
#include "meta/files/resync/tree_locator.h"
#include "meta/quota/quota_enforcer.h"
#include "meta/request_scheduler.h"

namespace ridge {
namespace {

constexpr Duration kRequestTime = 1s;
constexpr size_t kPageSize = RIDGE_STEP_SIZE(128);

enum class Phase : uint8_t { kUncheckedTargets, kLedger, kQueue, kDownTargets };

// A file that leaves one index without being protected is in that of a later phase: a check of its targets or
// a new mirror puts it into the queue, and it leaves the queue for the ledger, or with blobs on a target that
// is down.
constexpr std::array kPhases = {Phase::kUncheckedTargets, Phase::kLedger, Phase::kQueue, Phase::kLedger,
                                Phase::kDownTargets};

// Unlike mark_targets_down(), it also marks the `down_target_ids` that have failed since the scan began: the
// failure moves their files into the queue, whose phase may have ended.
ClusterMap make_outage_map(ClusterMap map, std::span<const TargetId> down_target_ids) {
  for (const TargetId target_id : down_target_ids) {
    if (map.find_target(target_id) != nullptr)
      map.targets[to_integer(target_id) - 1].state = TargetState::kDown;
  }
  return map;
}

}  // namespace

void UnprotectedFileScanner::add_handlers(RpcService& service) {
  service.add_handler(this, &UnprotectedFileScanner::list_files);
  service.add_handler<GetNamedInodeRequest>(std::bind_front(handle_get_named_inode, std::ref(state_.shard)));
}

// With an `outage_map` it selects the files that the outage exposes, and otherwise all.
bool UnprotectedFileScanner::scan_targets(Transaction& transaction, const TargetSet& target_ids,
                                          const ClusterMap* outage_map, bool is_outage_only,
                                          UnprotectedScanCursor& cursor, std::vector<InodeId>& inode_ids) {
  if (target_ids.empty()) return true;
  for (const FileChunks& file : state_.scan_target_chunks(transaction, target_ids, cursor.target_cursor)) {
    if (is_outage_only && !is_file_protected(file.inode.contents.layout)) continue;
    const auto is_selected = [&](const Chunk& chunk) {
      return outage_map == nullptr || is_exposed_by_outage(file.inode.contents.layout, chunk, *outage_map);
    };
    if (std::ranges::any_of(file.chunks, is_selected)) inode_ids.push_back(file.inode.id);
  }
  return cursor.target_cursor.empty();
}

bool UnprotectedFileScanner::scan_ledger(Transaction& transaction, UnprotectedScanCursor& cursor,
                                         std::vector<InodeId>& inode_ids) {
  for (const auto& [id, counter] : state_.shard.get_inodes().get_ledger().scan_counters(
           transaction, {CounterKind::kNeedsOperator, cursor.position}, kPageSize)) {
    inode_ids.push_back(InodeId{id});
    cursor.position = id + 1;
  }
  return inode_ids.size() < kPageSize;
}

bool UnprotectedFileScanner::scan_queue(Transaction& transaction, UnprotectedScanCursor& cursor,
                                        std::vector<InodeId>& inode_ids) {
  if (cursor.barrier == 0) cursor.barrier = state_.queue.take_timestamp();
  for (const InodeId inode_id : state_.queue.scan_all_sections(transaction, cursor.position, kPageSize)) {
    const std::optional<Inode> inode = state_.find_file(transaction, inode_id);
    if (inode && is_pending_at(inode->contents, cursor.barrier)) inode_ids.push_back(inode_id);
  }
  return cursor.position == UINT64_MAX;
}

std::vector<InodeId> UnprotectedFileScanner::scan_page(const ClusterMap* outage_map, bool is_outage_only,
                                                       UnprotectedScanCursor& cursor) {
  const BackgroundTransaction transaction(state_.leadership);
  state_.map_tracker.update_map(*transaction);
  std::vector<InodeId> inode_ids;
  bool is_finished = true;
  switch (kPhases.at(cursor.phase_index)) {
    case Phase::kUncheckedTargets:
      is_finished = scan_targets(*transaction, state_.map_tracker.get_unchecked_targets(), nullptr, false,
                                 cursor, inode_ids);
      break;
    case Phase::kLedger:
      is_finished = scan_ledger(*transaction, cursor, inode_ids);
      break;
    case Phase::kQueue:
      if (!RIDGE_IS_BUG_PLANTED("tree-wait-skips-queue"))
        is_finished = scan_queue(*transaction, cursor, inode_ids);
      break;
    case Phase::kDownTargets:
      if (outage_map != nullptr && !RIDGE_IS_BUG_PLANTED("tree-wait-ignores-down-servers")) {
        is_finished = scan_targets(*transaction, list_targets(*outage_map, TargetState::kDown), outage_map,
                                   is_outage_only, cursor, inode_ids);
      }
  }
  if (is_finished) cursor = {cursor.phase_index + 1};
  return inode_ids;
}

uint64_t UnprotectedFileScanner::estimate_file_count(const ClusterMap* outage_map) const {
  const FileCounts& counts = state_.totals.get().counts;
  const SectionCounts lengths = state_.queue.get_lengths();
  const uint64_t target_count =
      state_.map_tracker.count_unchecked_targets() +
      (outage_map != nullptr ? list_targets(*outage_map, TargetState::kDown).size() : 0);
  return std::max(counts.unprotected_file_count, std::reduce(lengths.begin(), lengths.end())) +
         counts.blob_count * target_count / std::max(state_.map_tracker.get_target_count(), 1U);
}

Task<Result<ListUnprotectedFilesRequest::Reply>> UnprotectedFileScanner::list_files(
    const Identity& identity, ListUnprotectedFilesRequest request) {
  Shard& shard = state_.shard;
  const Caller caller = make_caller(identity, request.header.credentials);
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  std::optional<ClusterMap> marked_map;
  if (!request.down_target_ids.empty() || state_.map_tracker.has_down_target())
    marked_map = make_outage_map(shard.get_map(), request.down_target_ids);
  const ClusterMap* outage_map = marked_map ? &*marked_map : nullptr;
  ListUnprotectedFilesRequest::Reply reply{.estimated_file_count = estimate_file_count(outage_map)};
  if (request.is_estimate_only) co_return reply;
  if (!shard.get_inodes().get_ledger().get_header(*BackgroundTransaction(state_.leadership)).is_complete())
    RIDGE_CO_TRY(co_await shard.get_quotas().get_tracker().wait_until_exact());
  UnprotectedScanCursor& cursor = request.cursor;
  static_assert(kPhases.back() == Phase::kDownTargets);
  const bool is_outage_only = !request.outage_root_ids.empty();
  InodeSet outage_root_ids;
  for (const InodeId root_id : request.outage_root_ids) outage_root_ids.insert_id(root_id);
  if (is_outage_only) cursor.phase_index = kPhases.size() - 1;
  for (const TimePoint deadline = get_time() + kRequestTime;
       cursor.phase_index < kPhases.size() && reply.files.empty() && reply.exposed_files.empty() &&
       get_time() < deadline;) {
    co_await shard.get_scheduler().wait_for_step_turn(identity, request.kMethod, request.header);
    std::vector<InodeId> inode_ids = scan_page(outage_map, is_outage_only, cursor);
    if (is_outage_only) {
      RIDGE_CO_ASSIGN(reply.exposed_files,
                      co_await locate_exposed_files(shard, caller, outage_root_ids, std::move(inode_ids)));
    } else {
      RIDGE_CO_ASSIGN(reply.files,
                      co_await locate_tree_files(shard, caller, request.inode_id, std::move(inode_ids)));
    }
  }
  if (!reply.files.empty()) RIDGE_CO_TRY(co_await shard.check_reachability(caller, request.inode_id));
  if (cursor.phase_index < kPhases.size()) reply.next_cursor = std::move(cursor);
  co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

}  // namespace ridge
