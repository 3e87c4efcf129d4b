#include "meta/files/admin_service.h"

#include <algorithm>

#include "layout/health.h"

namespace ridge {
namespace {

constexpr Duration kRequestTime = 1s;
constexpr Duration kHealthScanWaitTime = 5s;
constexpr Duration kOutageCountTime = 10s;
constexpr Duration kEvacuationTime = 5s;
constexpr size_t kMaxEvacuationTaskCount = 8;
// Tells a later call that the wait has begun. No real barrier has this timestamp.
constexpr uint64_t kPendingBarrier = 1;
constexpr size_t kMaxDamagedPageRangeCount = 16384;

// Returns `map` with the `unreachable_target_ids` that are up marked as down.
ClusterMap mark_targets_down(ClusterMap map, std::span<const TargetId> unreachable_target_ids) {
  for (const TargetId target_id : unreachable_target_ids) {
    const TargetInfo* target = map.find_target(target_id);
    if (target != nullptr && target->state == TargetState::kUp) {
      map.targets[to_integer(target_id) - 1].state = TargetState::kDown;
    }
  }
  return map;
}

TargetSet list_targets(const ClusterMap& map, TargetState state) {
  TargetSet target_ids;
  for (const TargetInfo& target : map.targets) {
    if (target.state == state) target_ids.insert(target.id);
  }
  return target_ids;
}

// Returns what the file's `chunks` add to the counts that their stored flags give. Each count is 0 or 1.
OutageCounts assess_outage(const FileChunks& file, const ClusterMap& map) {
  const FileLayout& layout = file.inode.contents.layout;
  OutageCounts counts;
  if (file.inode.links.empty()) return counts;
  for (const Chunk& chunk : file.chunks) {
    const ChunkHealth health = assess_chunk(layout, chunk, map);
    counts.degraded_file_count |= !health.degraded_mirror_ids.empty() && layout.chunk_counts.degraded == 0;
    counts.unprotected_file_count |= health.fault_tolerance == 0 && is_file_protected(layout);
    counts.unavailable_file_count |= !health.unavailable_ranges.empty() && layout.chunk_counts.lost == 0;
  }
  return counts;
}

DamagedFile assess_damage(const FileChunks& file, const ClusterMap& map) {
  DamagedFile damage{.inode_id = file.inode.id};
  TargetSet target_ids;
  for (const Chunk& chunk : file.chunks) {
    const ChunkHealth health = assess_chunk(file.inode.contents.layout, chunk, map);
    if (health.lost_ranges.empty() && health.unavailable_ranges.empty()) continue;
    append_file_ranges(damage.lost_ranges, health.lost_ranges, chunk.index);
    append_file_ranges(damage.unavailable_ranges, health.unavailable_ranges, chunk.index);
    for (const ChunkCopy& copy : chunk.copies) {
      if (copy.generation != chunk.generation) continue;
      visit_blobs(copy, [&](const BlobRef& blob) {
        if (!is_blob_available(blob, map)) target_ids.insert(blob.target_id);
      });
    }
  }
  damage.target_ids.assign(target_ids.begin(), target_ids.end());
  return damage;
}

}  // namespace

void AdminService::add_handlers(RpcService& service) {
  service.add_handler(this, &AdminService::get_status);
  service.add_handler(this, &AdminService::apply_map);
  service.add_handler(this, &AdminService::wait_for_shard);
  service.add_handler(this, &AdminService::list_damaged_files);
  service.add_handler(this, &AdminService::evacuate_target);
  service.add_handler(this, &AdminService::check_shard);
}

Task<Status> AdminService::adopt_map(uint64_t map_epoch) {
  RIDGE_CO_TRY(co_await state_.connection.require_map_epoch(map_epoch));
  state_.map_tracker.update_map(*BackgroundTransaction(state_.leadership));
  co_return {};
}

Task<bool> AdminService::wait_for_health_scan(TimePoint deadline) {
  while (state_.map_tracker.count_unchecked_targets() > 0) {
    if (!co_await state_.map_tracker.get_change_condition().wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<OutageCounts> AdminService::count_outages(std::span<const TargetId> unreachable_target_ids) {
  const TimePoint deadline = get_time() + kOutageCountTime;
  const Semaphore::Permit permit = co_await outage_count_mutex_.acquire();
  const ClusterMap map = mark_targets_down(state_.shard.get_map(), unreachable_target_ids);
  const TargetSet target_ids = list_targets(map, TargetState::kDown);
  OutageCounts total;
  if (target_ids.empty()) co_return total;
  // The groups of one file lie between the first-chunk groups of its inode range and of the next.
  absl::flat_hash_map<InodeId, OutageCounts> counted_files;
  ChunkGroup counted_group;
  std::string cursor;
  do {
    co_await yield_now();
    for (const FileChunks& file :
         state_.scan_target_chunks(*BackgroundTransaction(state_.leadership), target_ids, cursor)) {
      const ChunkGroup group = get_chunk_group(file.inode.id, 0);
      if (std::exchange(counted_group, group) != group) counted_files.clear();
      const OutageCounts counts = assess_outage(file, map);
      if (counts.unprotected_file_count > counted_files[file.inode.id].unprotected_file_count)
        total.unprotected_bytes += file.inode.contents.layout.size;
      for (const auto member : {&OutageCounts::degraded_file_count, &OutageCounts::unprotected_file_count,
                                &OutageCounts::unavailable_file_count}) {
        if (counts.*member > 0 && std::exchange(counted_files[file.inode.id].*member, 1) == 0)
          ++(total.*member);
      }
    }
  } while (!cursor.empty() && get_time() < deadline);
  total.is_partial = !cursor.empty();
  co_return total;
}

Duration AdminService::get_oldest_queue_age(Transaction& transaction) {
  Duration age{};
  const SectionCounts lengths = state_.queue.get_lengths();
  for (size_t section = 0; section < kQueueSectionCount; ++section) {
    if (lengths[section] == 0) continue;
    InodeId inode_id{};
    scan_key_suffixes(transaction, make_key(FileKey::kQueueEntry, static_cast<QueueSection>(section)),
                      make_key(head_positions_[section]), [&](std::string_view key, std::string_view value) {
                        head_positions_[section] = take_key_component<uint64_t>(key);
                        inode_id = take_key_component<InodeId>(value);
                        return false;
                      });
    const std::optional<Inode> inode = state_.find_file(transaction, inode_id);
    if (inode && inode->contents.queue_entry) {
      age = std::max(age, state_.queue.get_age(inode->contents.queue_entry->pending_since));
    }
  }
  return age;
}

Task<Result<ShardStatus>> AdminService::get_status(const Identity& /*identity*/,
                                                   GetShardStatusRequest request) {
  RIDGE_CO_TRY(co_await adopt_map(request.map_epoch));
  ShardStatus status;
  if (request.should_count_outages) {
    const bool is_scanned = co_await wait_for_health_scan(get_time() + kHealthScanWaitTime);
    status.outage_counts = co_await count_outages(request.unreachable_target_ids);
    status.outage_counts.is_partial |= !is_scanned;
  }
  Transaction& transaction = state_.leadership.begin_transaction();
  state_.totals.depend_on_counts(state_.leadership, transaction);
  status.counts = state_.totals.get().counts;
  status.statistics = state_.statistics;
  status.running_task_count = resyncer_.get_running_task_count();
  status.open_grant_count = state_.grants.get_open_grant_count();
  status.unchecked_target_count = state_.map_tracker.count_unchecked_targets();
  status.oldest_queue_age = get_oldest_queue_age(transaction);
  co_await state_.leadership.commit_transaction();
  co_return status;
}

Task<Result<EmptyReply>> AdminService::apply_map(const Identity& /*identity*/, ApplyMapRequest request) {
  RIDGE_CO_TRY(co_await adopt_map(request.map_epoch));
  co_await wait_for_earlier_commits(state_.leadership);
  co_return EmptyReply();
}

WaitForShardReply AdminService::assess_wait(const WaitForShardRequest& request) {
  const FileCounts& counts = state_.totals.get().counts;
  WaitForShardReply reply{.barrier = request.barrier, .lost_file_count = counts.lost_file_count};
  const SectionCounts* lengths = state_.queue.find_barrier(request.barrier);
  if (lengths == nullptr) return reply;
  const auto get_length = [&](QueueSection section) { return (*lengths)[to_integer(section)]; };
  if (request.is_repair_only) {
    reply.pending_file_count = counts.repairing_file_count;
    reply.unplaceable_file_count = counts.unplaceable_repair_file_count;
  } else {
    reply.pending_file_count = get_length(QueueSection::kExposed) + get_length(QueueSection::kRedundant) +
                               get_length(QueueSection::kRetrying);
    reply.unplaceable_file_count = get_length(QueueSection::kUnplaceable);
  }
  const bool has_parked_files = reply.unplaceable_file_count + get_length(QueueSection::kLost) > 0;
  reply.is_finished = reply.pending_file_count == 0 &&
                      (!has_parked_files || scheduler_.is_retry_finished()) &&
                      (!request.is_repair_only || state_.map_tracker.count_unchecked_targets() == 0);
  return reply;
}

Task<Result<WaitForShardReply>> AdminService::wait_for_shard(const Identity& /*identity*/,
                                                             WaitForShardRequest request) {
  RIDGE_CO_TRY(co_await adopt_map(request.map_epoch));
  const TimePoint deadline = get_time() + kRequestTime;
  // A barrier of an earlier term is replaced by a later one, which covers more.
  if (state_.queue.find_barrier(request.barrier) == nullptr) {
    if (request.barrier == 0)
      state_.map_tracker.schedule_late_passes(*BackgroundTransaction(state_.leadership));
    if (!co_await wait_for_health_scan(deadline)) {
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
  if (reply.is_finished) co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

Task<Result<ListDamagedFilesReply>> AdminService::list_damaged_files(const Identity& /*identity*/,
                                                                     ListDamagedFilesRequest request) {
  RIDGE_CO_TRY(co_await adopt_map(request.map_epoch));
  if (request.cursor.empty()) co_await wait_for_health_scan(get_time() + kHealthScanWaitTime);
  const ClusterMap map = mark_targets_down(state_.shard.get_map(), request.unreachable_target_ids);
  TargetSet target_ids = list_targets(map, TargetState::kDown);
  target_ids.merge(list_targets(map, TargetState::kFailed));
  target_ids.insert(kMissingBlobTarget);

  const TimePoint deadline = get_time() + kRequestTime;
  ListDamagedFilesReply reply{.next_cursor = std::move(request.cursor)};
  size_t range_count = 0;
  do {
    co_await yield_now();
    for (const FileChunks& file : state_.scan_target_chunks(*BackgroundTransaction(state_.leadership),
                                                            target_ids, reply.next_cursor)) {
      reply.end_inode_id = get_chunk_group(file.inode.id, 0).first_inode_id;
      if (file.inode.links.empty()) continue;
      DamagedFile damage = assess_damage(file, map);
      const size_t count = damage.lost_ranges.size() + damage.unavailable_ranges.size();
      range_count += count;
      if (count > 0) reply.files.push_back(std::move(damage));
    }
  } while (!reply.next_cursor.empty() && range_count < kMaxDamagedPageRangeCount && get_time() < deadline);
  co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

Task<> AdminService::move_chunk(ChunkAssignment task, uint64_t& moved_bytes) {
  const ChunkOutcome outcome = co_await resyncer_.resync_chunk(std::move(task));
  moved_bytes += outcome.moved_bytes;
}

Task<Result<EvacuateTargetReply>> AdminService::evacuate_target(const Identity& identity,
                                                                EvacuateTargetRequest request) {
  if (request.cursor.empty()) {
    co_await state_.shard.get_audit_log().commit_record(
        make_audit_record(identity, 0, "rebalance",
                          fmt::format("target {}, at most {} bytes", request.target_id, request.max_bytes)));
  }
  const ResyncScope scope{.is_repair_only = true, .evacuated_target_ids = {request.target_id}};
  EvacuateTargetReply reply{.next_cursor = request.cursor};
  const std::vector<FileChunks> files = state_.scan_target_chunks(*BackgroundTransaction(state_.leadership),
                                                                  {request.target_id}, reply.next_cursor);
  const TimePoint deadline = get_time() + kEvacuationTime;
  uint64_t planned_bytes = 0;
  TaskGroup tasks;
  for (const FileChunks& file : files) {
    for (const Chunk& chunk : file.chunks) {
      co_await tasks.join(kMaxEvacuationTaskCount - 1);
      if (planned_bytes >= request.max_bytes || get_time() >= deadline) break;
      for (const SizedBlob& sized : list_blobs(chunk)) {
        if (sized.blob.target_id == request.target_id) planned_bytes += sized.size;
      }
      tasks.spawn(move_chunk({file.inode.id, chunk.index, scope, false, request.excluded_target_ids},
                             reply.moved_bytes));
    }
  }
  co_await tasks.join();
  // The page is visited again if it was cut short after some progress. A zero byte sorts before every key.
  if (get_time() >= deadline && reply.moved_bytes > 0) {
    reply.next_cursor = request.cursor.empty() ? std::string(1, '\0') : request.cursor;
  }
  co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

Task<Result<CheckShardReply>> AdminService::check_shard(const Identity& /*identity*/,
                                                        CheckShardRequest request) {
  RIDGE_CO_TRY(co_await adopt_map(request.map_epoch));
  co_return co_await checker_.continue_check(request);
}

}  // namespace ridge
