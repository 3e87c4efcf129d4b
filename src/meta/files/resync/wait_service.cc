#include "meta/files/resync/wait_service.h"

#include <algorithm>
#include <numeric>

#include "base/simulation_hooks.h"
#include "layout/health.h"
#include "layout/unsaved_bytes.h"
#include "meta/change_log/change_logger.h"
#include "meta/files/repair/blob_checker.h"
#include "meta/files/repair/drain_check.h"
#include "meta/files/repair/outage_counter.h"
#include "meta/request_scheduler.h"

namespace ridge {
namespace {

constexpr Duration kRequestTime = 1s;
constexpr size_t kChunkPageSize = RIDGE_STEP_SIZE(512);
// How far a count of exposed files continues after the first one.
constexpr int kMaxExposedStepCount = 16;
// Tells a later call that the wait has begun. No real barrier has this timestamp.
constexpr uint64_t kPendingBarrier = 1;

}  // namespace

void WaitService::add_handlers(RpcService& service) {
  service.add_handler(this, &WaitService::wait_for_shard);
  service.add_handler(this, &WaitService::count_exposed_files);
  service.add_handler(this, &WaitService::wait_for_file);
}

WaitForShardReply WaitService::assess_wait(const WaitForShardRequest& request) {
  const FileCounts& counts = state_.totals.get().counts;
  WaitForShardReply reply{.barrier = request.barrier,
                          .lost_file_count = counts.lost_file_count,
                          .failed_save_file_count = counts.failed_save_file_count};
  const SectionCounts* lengths = state_.queue.find_barrier(request.barrier);
  if (lengths == nullptr) return reply;
  const auto get_length = [&](QueueSection section) { return (*lengths)[to_integer(section)]; };
  if (request.is_repair_only) {
    // A file with a damaged inode leaves the runnable sections without a change of the first counter.
    reply.pending_file_count =
        std::min(counts.repairing_file_count,
                 counts.exposed_queue_length + counts.redundant_queue_length + counts.retrying_file_count);
    reply.unplaceable_file_count = counts.unplaceable_repair_file_count;
  } else {
    reply.pending_file_count = get_length(QueueSection::kExposed) + get_length(QueueSection::kRedundant) +
                               get_length(QueueSection::kRetrying);
    reply.unplaceable_file_count = get_length(QueueSection::kUnplaceable);
    // Every other unprotected file is in the queue.
    SectionCounts all_lengths = state_.queue.get_lengths();
    // A lost file without a name is queued, but does not count as unprotected.
    uint64_t& lost_length = all_lengths[to_integer(QueueSection::kLost)];
    lost_length = std::min(lost_length, counts.lost_file_count);
    reply.nonredundant_file_count =
        counts.unprotected_file_count -
        std::min(counts.unprotected_file_count, std::reduce(all_lengths.begin(), all_lengths.end()));
  }
  const bool has_parked_files = reply.unplaceable_file_count + get_length(QueueSection::kLost) > 0;
  reply.is_finished =
      reply.pending_file_count == 0 && (!has_parked_files || scheduler_.is_retry_finished()) &&
      (!request.is_repair_only ||
       (state_.map_tracker.count_unchecked_targets() == 0 && state_.transfers.get_transfers().empty() &&
        !has_pages_to_repair(state_.changes, state_.shard.get_map())));
  return reply;
}

uint64_t WaitService::count_quarantined_files() {
  const absl::btree_set<InodeId>* inode_ids = find_quarantined_inode_ids();
  if (inode_ids == nullptr) return 0;
  // A load can add to the set.
  return std::ranges::count_if(absl::btree_set<InodeId>(*inode_ids), [this](InodeId inode_id) {
    const BackgroundTransaction transaction(state_.leadership);
    return !state_.shard.get_inodes().load(*transaction, inode_id).has_error_code(ErrorCode::kStaleHandle);
  });
}

Task<uint64_t> WaitService::count_merely_unsaved_files(bool is_repair_only) {
  absl::flat_hash_set<InodeId> inode_ids;  // A retry moves a file to the end of the section.
  for (uint64_t position = 0;;) {
    const std::optional<InodeId> inode_id =
        ResyncQueue::find_next_file(*BackgroundTransaction(state_.leadership), QueueSection::kLost, position);
    if (!inode_id) co_return inode_ids.size();
    for (ChunkIndex next_index = 0; next_index != kEndChunkIndex && !inode_ids.contains(*inode_id);) {
      co_await state_.leadership.yield_to_requests();
      const BackgroundTransaction transaction(state_.leadership);
      const std::optional<Inode> inode = state_.find_file(*transaction, *inode_id);
      if (!inode || inode->links.empty() || inode->contents.layout.chunk_counts.lost == 0) break;
      const ChunkTable::Page page =
          state_.chunks.read_chunks(*transaction, *inode, next_index, kEndChunkIndex, kChunkPageSize);
      for (const Chunk& chunk : page.chunks) {
        if (blocks_maintenance(inode->contents.layout, chunk, state_.shard.get_map(), !is_repair_only))
          co_return inode_ids.size();
      }
      next_index = page.end_index;
      if (next_index == kEndChunkIndex) inode_ids.insert(*inode_id);
    }
  }
}

Task<Result<WaitForShardReply>> WaitService::wait_for_shard(const Identity& /*identity*/,
                                                            WaitForShardRequest request) {
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  const TimePoint deadline = get_time() + kRequestTime;
  // A barrier of an earlier term is replaced by a later one, which covers more.
  if (state_.queue.find_barrier(request.barrier) == nullptr) {
    if (!co_await state_.map_tracker.wait_for_passes(deadline)) {
      const FileCounts& counts = state_.totals.get().counts;
      co_return WaitForShardReply{
          .barrier = kPendingBarrier,
          .pending_file_count = counts.exposed_queue_length + counts.redundant_queue_length};
    }
    request.barrier = state_.queue.add_barrier();
    if (!request.is_repair_only) scheduler_.expedite_all();
    scheduler_.request_retry();
  }
  WaitForShardReply reply = assess_wait(request);
  for (Backoff backoff(1ms, 10ms); !reply.is_finished && get_time() < deadline;
       reply = assess_wait(request)) {
    co_await backoff.wait();
  }
  if (reply.is_finished && request.is_repair_only && reply.unplaceable_file_count == 0) {
    const uint64_t undrained_count = co_await requeue_undrained_files(state_);
    reply = assess_wait(request);
    reply.pending_file_count = std::max(reply.pending_file_count, undrained_count);
    reply.is_finished &= undrained_count == 0;
  }
  if (reply.is_finished && request.is_for_maintenance && reply.lost_file_count > 0) {
    const uint64_t unsaved_count = co_await count_merely_unsaved_files(request.is_repair_only);
    reply.lost_file_count = std::max(reply.lost_file_count, state_.totals.get().counts.lost_file_count);
    reply.lost_file_count -= std::min(reply.lost_file_count, unsaved_count);
    reply.failed_save_file_count += unsaved_count;
  }
  // The quarantined files that needed resync are parked as lost, but their layouts do not say so.
  if (const uint64_t parked_count = state_.totals.get().counts.lost_queue_length;
      reply.is_finished && !request.is_repair_only && !request.is_for_maintenance && parked_count > 0)
    reply.lost_file_count =
        std::max(reply.lost_file_count, std::min(parked_count, count_quarantined_files()));
  if (reply.is_finished) co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

Task<Result<CountExposedFilesReply>> WaitService::count_exposed_files(const Identity& /*identity*/,
                                                                      CountExposedFilesRequest request) {
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  const ClusterMap map = mark_targets_down(state_.shard.get_map(), request.unreachable_target_ids);
  const TargetSet target_ids = list_targets(map, TargetState::kDown);
  const TimePoint deadline = get_time() + kRequestTime;
  CountExposedFilesReply reply{.next_cursor = std::move(request.cursor)};
  absl::flat_hash_set<InodeId> inode_ids;
  int exposed_step_count = 0;
  do {
    co_await state_.leadership.yield_to_requests();
    for (const FileChunks& file : state_.scan_target_chunks(*BackgroundTransaction(state_.leadership),
                                                            target_ids, reply.next_cursor)) {
      const auto is_exposed = [&](const Chunk& chunk) {
        return is_exposed_by_outage(file.inode.contents.layout, chunk, map);
      };
      if (!file.inode.links.empty() && std::ranges::any_of(file.chunks, is_exposed))
        inode_ids.insert(file.inode.id);
    }
    exposed_step_count += !inode_ids.empty();
  } while (!reply.next_cursor.empty() && exposed_step_count < kMaxExposedStepCount && get_time() < deadline);
  reply.file_count = inode_ids.size();
  co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

Task<bool> WaitService::has_unflagged_damage(const Identity& identity, const WaitForFileRequest& request) {
  const MapTracker& tracker = state_.map_tracker;
  for (ChunkIndex next_index = 0; next_index != kEndChunkIndex;) {
    co_await state_.shard.get_scheduler().wait_for_step_turn(identity, request.kMethod, request.header);
    const std::optional<Inode> inode =
        state_.find_file(*BackgroundTransaction(state_.leadership), request.inode_id);
    if (!inode) co_return false;
    ChunkTable::Page page = state_.chunks.read_chunks(*BackgroundTransaction(state_.leadership), *inode,
                                                      next_index, kEndChunkIndex, kChunkPageSize);
    next_index = page.end_index;
    std::vector<BlobRef> unverified_blobs;
    for (const Chunk& chunk : page.chunks) {
      visit_blobs(chunk, [&](const BlobRef& blob) {
        if (!blob.is_missing && tracker.is_unverified(blob.target_id)) unverified_blobs.push_back(blob);
      });
    }
    BlobCheck check = co_await check_blobs(state_.connection, unverified_blobs);
    check.unreachable_target_ids.insert(request.unreachable_target_ids.begin(),
                                        request.unreachable_target_ids.end());
    const ClusterMap& map = state_.shard.get_map();
    const auto is_lost = [&](const BlobRef& blob) {
      return is_blob_lost(blob, map) || check.missing_blob_ids.contains(blob.blob_id);
    };
    for (Chunk& chunk : page.chunks) {
      for (const ChunkCopy& copy : chunk.copies) {
        if (copy.generation == chunk.generation && has_blob(copy, is_lost)) co_return true;
      }
      visit_blobs(chunk, [&](BlobRef& blob) {
        blob.is_missing = is_lost(blob) || check.unreachable_target_ids.contains(blob.target_id);
      });
      if (is_exposed_by_outage(inode->contents.layout, chunk, map)) co_return true;
    }
  }
  co_return false;
}

Task<Result<WaitForFileReply>> WaitService::wait_for_file(const Identity& identity,
                                                          WaitForFileRequest request) {
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  const TimePoint deadline = get_time() + kRequestTime;
  const uint64_t barrier = request.barrier != 0 ? request.barrier : state_.queue.take_timestamp();
  bool has_seen_job = false;
  bool are_flags_complete = false;
  const auto read_outcome = [&](RequestContext& context) -> Result<WaitForFileReply> {
    RIDGE_ASSIGN(const Inode inode,
                 state_.shard.get_inodes().load_file(context.transaction, request.inode_id));
    MapTracker& tracker = state_.map_tracker;
    tracker.update_map(context.transaction);
    are_flags_complete = !tracker.has_down_target() && request.unreachable_target_ids.empty() &&
                         tracker.count_unchecked_targets() == 0;
    const FileLayout& layout = inode.contents.layout;
    const std::optional<QueueEntry>& entry = inode.contents.queue_entry;
    WaitForFileReply reply{.barrier = barrier};
    if (layout.chunk_counts.lost > 0) {
      // A pass may be about to find the blobs on a target that has returned.
      if (tracker.count_unchecked_targets() == 0) reply.outcome = WaitOutcome::kLost;
    } else if (layout.failed_save != FailedSave::kNone) {
      reply.outcome = WaitOutcome::kFailedSave;
    } else if (!is_pending_at(inode.contents, barrier)) {
      const bool is_redundant = has_redundancy(layout) || layout.chunk_counts.total == 0;
      reply.outcome = is_redundant ? WaitOutcome::kProtected : WaitOutcome::kNotRedundant;
    } else if (entry->section == QueueSection::kUnplaceable && has_seen_job &&
               !scheduler_.has_job(inode.id)) {
      reply.outcome = WaitOutcome::kUnplaceable;
    } else if (!has_seen_job) {
      has_seen_job = scheduler_.expedite_file(inode.id);
    }
    return reply;
  };
  RequestScheduler& request_scheduler = state_.shard.get_scheduler();
  std::shared_ptr<void> reservation;
  for (Backoff backoff(4ms, 100ms);;) {
    FileWatch watch(state_.watches, request.inode_id);
    RIDGE_CO_ASSIGN(WaitForFileReply reply, co_await state_.shard.run_read<WaitForFileReply>(
                                                identity, request.header, request.inode_id, read_outcome));
    if (reply.outcome == WaitOutcome::kProtected && !are_flags_complete &&
        co_await has_unflagged_damage(identity, request))
      reply.outcome = WaitOutcome::kPending;
    if (reply.outcome != WaitOutcome::kPending) co_return reply;
    if (!reservation) reservation = request_scheduler.reserve_wait(identity, request.header);
    if (!reservation) co_return reply;
    // This bounds the rate for a file that keeps changing. The next request sees changes of the targets.
    co_await backoff.wait();
    if (get_time() >= deadline || !co_await watch.wait_for_change(deadline)) co_return reply;
    co_await request_scheduler.wait_for_step_turn(identity, request.kMethod, request.header);
  }
}

}  // namespace ridge
