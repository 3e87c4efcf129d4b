#include "meta/files/admin_service.h"

#include <algorithm>

#include "base/format_version.h"
#include "layout/health.h"
#include "meta/files/damage_filter.h"
#include "meta/lifecycle/lifecycle_index.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr Duration kRequestTime = 1s;
constexpr Duration kHealthScanWaitTime = 5s;
constexpr Duration kOutageCountTime = 3s;
constexpr size_t kMaxDamagedPageRangeCount = 16384;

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

// A scan sees no copy that a transfer has yet to move. Returns false if there is one at `deadline`.
Task<bool> wait_for_all_transfers(TransferTable& transfers, TimePoint deadline) {
  while (!transfers.get_transfers().empty()) {
    if (!co_await transfers.get_change_condition().wait_until(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace

void AdminService::add_handlers(RpcService& service) {
  service.add_handler(this, &AdminService::get_status);
  service.add_handler(this, &AdminService::apply_map);
  service.add_handler(this, &AdminService::list_damaged_files);
  service.add_handler(&evacuator_, &TargetEvacuator::evacuate_target);
  service.add_handler(this, &AdminService::check_shard);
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
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  ShardStatus status;
  if (request.should_count_outages) {
    const TimePoint deadline = get_time() + kOutageCountTime;
    const bool is_scanned = co_await wait_for_all_transfers(state_.transfers, deadline) &&
                            co_await state_.map_tracker.wait_for_passes(deadline);
    status.outage_counts = co_await outage_counter_.count_outages(request.unreachable_target_ids, deadline);
    status.outage_counts.is_partial |= !is_scanned || !state_.transfers.get_transfers().empty();
  }
  Transaction& transaction = state_.leadership.begin_transaction();
  state_.totals.depend_on_counts(state_.leadership, transaction);
  status.counts = state_.totals.get_saturated_counts();
  status.statistics = state_.statistics;
  status.running_task_count = resyncer_.get_running_task_count();
  status.open_grant_count = state_.grants.get_open_grant_count();
  status.unchecked_target_count = state_.map_tracker.count_unchecked_targets();
  status.lifecycle_counts = state_.shard.get_lifecycle().sum_counts();
  if (is_feature_enabled(Feature::kFormatVersion6, state_.shard.get_map().format_version)) {
    for (const std::string& message : list_inconsistencies())
      status.inconsistencies.push_back(fmt::format("shard {}: {}", state_.shard.get_id(), message));
  }
  status.oldest_queue_age = get_oldest_queue_age(transaction);
  co_await state_.leadership.commit_transaction();
  co_return status;
}

Task<Result<EmptyReply>> AdminService::apply_map(const Identity& /*identity*/, ApplyMapRequest request) {
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  co_await wait_for_earlier_commits(state_.leadership);
  co_return EmptyReply();
}

Task<Result<ListDamagedFilesReply>> AdminService::list_damaged_files(const Identity& identity,
                                                                     ListDamagedFilesRequest request) {
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  ListDamagedFilesReply reply{.next_cursor = std::move(request.cursor)};
  if (reply.next_cursor.empty()) {
    const bool is_scanned = co_await state_.map_tracker.wait_for_passes(get_time() + kHealthScanWaitTime);
    reply.is_partial = !is_scanned && state_.map_tracker.has_unverified_up_target();
  }
  const ClusterMap map = mark_targets_down(state_.shard.get_map(), request.unreachable_target_ids);
  TargetSet target_ids = list_targets(map, TargetState::kDown);
  target_ids.merge(list_targets(map, TargetState::kFailed));
  target_ids.insert(kMissingBlobTarget);

  const TimePoint deadline = get_time() + kRequestTime;
  size_t range_count = 0;
  do {
    co_await state_.leadership.yield_to_requests();
    if (!co_await wait_for_all_transfers(state_.transfers, deadline)) reply.is_partial = true;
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
  RIDGE_CO_TRY(co_await DamageFilter(state_, identity).filter_files(reply.files));
  co_await wait_for_earlier_commits(state_.leadership);
  co_return reply;
}

Task<Result<CheckShardReply>> AdminService::check_shard(const Identity& /*identity*/,
                                                        CheckShardRequest request) {
  RIDGE_CO_TRY(co_await state_.adopt_map(request.map_epoch));
  co_return co_await checker_.continue_check(request);
}

}  // namespace ridge
