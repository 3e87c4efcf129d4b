#include "meta/files/reclamation/space_reclaimer.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "meta/files/file_edit.h"
#include "protocol/deletion_fence.h"
#include "replica/consistency_monitor.h"

namespace ridge {
namespace {

constexpr size_t kReclaimStepChunkCount = RIDGE_STEP_SIZE(256);
constexpr size_t kReleaseStepFileCount = 256;
constexpr int kExpiryChecksPerLifetime = 4;
constexpr Duration kMinGracePeriod = 50ms;

}  // namespace

SpaceReclaimer::SpaceReclaimer(FileState& state, SpaceReporter& space_reporter)
    : state_(state), space_reporter_(space_reporter) {
  tasks_.spawn(close_expired_grants());
  tasks_.spawn(reclaim_deleted_files());
  tasks_.spawn(release_truncated_files());
  tasks_.spawn(delete_dropped_blobs());
  tasks_.spawn(unpark_deletions());
}

Task<> SpaceReclaimer::close_expired_grants() {
  while (true) {
    while (state_.grants.get_open_grant_count() == 0) co_await state_.grants.wait_for_opened_grant();
    co_await sleep_for(state_.options.grant_lifetime / kExpiryChecksPerLifetime);
    state_.grants.close_expired_grants(*BackgroundTransaction(state_.leadership));
  }
}

void SpaceReclaimer::add_deleted_file(Transaction& transaction, InodeId inode_id) {
  // FileEdit::erase_file() has written the key of an abandoned upload.
  std::string key = make_key(FileKey::kDeletedFile, inode_id);
  if (!transaction.get(key)) transaction.put(std::move(key), {});
  state_.totals.add_counts(inode_id, {.reclaiming_file_count = 1});
  file_deleted_.notify_all();
}

bool reclaim_chunks(FileState& state, InodeId inode_id, ChunkIndex& next_index) {
  const BackgroundTransaction transaction(state.leadership);
  const std::optional<std::string> record = transaction->get(make_key(FileKey::kDeletedFile, inode_id));
  if (!record) return false;
  ChunkTable::Page page = state.chunks.scan_later_chunks(*transaction, inode_id, next_index, kEndChunkIndex,
                                                         kReclaimStepChunkCount, kStepRecordBytes);
  for (const Chunk& chunk : page.chunks) state.chunks.replace_chunk(*transaction, inode_id, &chunk, nullptr);
  next_index = page.end_index;
  FileEdit::send_chunks(state, *transaction, inode_id, std::move(page.chunks), next_index == kEndChunkIndex);
  state.drop_blobs(*transaction, 0, record == kNeverNamedValue);
  if (next_index != kEndChunkIndex) return true;
  transaction->erase(make_key(FileKey::kDeletedFile, inode_id));
  state.totals.add_counts(inode_id, {.reclaiming_file_count = UINT64_MAX});
  return false;
}

Task<> SpaceReclaimer::reclaim_deleted_files() {
  for (InodeId cursor{};;) {
    while (state_.totals.get().counts.reclaiming_file_count == 0) co_await file_deleted_.wait();
    // It starts again from the first key once it finds none.
    const std::string first_suffix = make_key(std::exchange(cursor, InodeId{}));
    scan_key_suffixes(*BackgroundTransaction(state_.leadership), make_key(FileKey::kDeletedFile),
                      first_suffix, [&](std::string_view key, std::string_view /*value*/) {
                        cursor = take_key_component<InodeId>(key);
                        return false;
                      });
    // run_transfers() reclaims the source of a transfer.
    while (state_.transfers.find_transfer(cursor) != nullptr)
      co_await state_.transfers.wait_for_transfer(cursor);
    ChunkIndex next_index = 0;
    do {
      co_await state_.leadership.yield_to_requests();
      co_await state_.leadership.wait_for_capacity();
    } while (cursor != InodeId{} && reclaim_chunks(state_, cursor, next_index));
    space_reclaimed_.notify_all();
  }
}

void SpaceReclaimer::end_session(Transaction& transaction, SessionId session_id) {
  state_.grants.close_session_grants(transaction, session_id);
  scan_key_suffixes(transaction, make_key(FileKey::kTruncatedFile, session_id), {},
                    [&](std::string_view /*key*/, std::string_view /*value*/) {
                      has_ended_session_ = true;
                      session_ended_.notify_all();
                      return false;
                    });
}

void SpaceReclaimer::release_next_truncated_files(std::string& cursor) {
  const BackgroundTransaction transaction(state_.leadership);
  std::vector<std::pair<SessionId, InodeId>> files;
  scan_key_suffixes(*transaction, make_key(FileKey::kTruncatedFile), std::exchange(cursor, {}),
                    [&](std::string_view key, std::string_view /*value*/) {
                      if (files.size() == kReleaseStepFileCount) {
                        cursor = key;
                        return false;
                      }
                      const auto session_id = take_key_component<SessionId>(key);
                      files.emplace_back(session_id, take_key_component<InodeId>(key));
                      return true;
                    });
  for (const auto& [session_id, inode_id] : files) {
    if (state_.shard.is_session_alive(session_id)) continue;
    std::optional<Inode> inode = state_.find_file(*transaction, inode_id);
    if (!inode) {
      report_inconsistency(fmt::format("the truncated inode {} does not exist", inode_id));
      transaction->erase(make_key(FileKey::kTruncatedFile, session_id, inode_id));
      continue;
    }
    FileEdit edit(state_, *transaction, *inode);
    edit.get_editor().set_truncating_session({});
    edit.finish_and_store();
  }
}

Task<> SpaceReclaimer::release_truncated_files() {
  while (true) {
    while (!std::exchange(has_ended_session_, false)) co_await session_ended_.wait();
    std::string cursor;
    do {
      co_await state_.leadership.yield_to_requests();
      co_await state_.leadership.wait_for_capacity();
      release_next_truncated_files(cursor);
    } while (!cursor.empty());
  }
}

Task<> SpaceReclaimer::delete_target_blobs(TargetId target_id, DeleteBlobsRequest request,
                                           TargetSet& failed_target_ids) {
  const TargetInfo* target = state_.shard.get_map().find_target(target_id);
  // A failed target that returns compares all of its blobs with their grants.
  if (target != nullptr && target->state == TargetState::kFailed) co_return;
  if (target != nullptr && target->state == TargetState::kUp && !silent_target_ids_.contains(target_id)) {
    request.map_epoch = std::max(request.map_epoch, get_deletion_epoch(state_.shard.get_map().epoch));
    if (co_await state_.connection.call_target(target_id, request)) co_return;
    silent_target_ids_.insert(target_id);
  }
  failed_target_ids.insert(target_id);
}

bool SpaceReclaimer::is_target_down(TargetId target_id) const {
  const TargetInfo* target = state_.shard.get_map().find_target(target_id);
  return target != nullptr && target->state == TargetState::kDown;
}

Task<> SpaceReclaimer::unpark_deletions() {
  for (uint64_t map_epoch = 0;; co_await state_.connection.wait_for_map_change(map_epoch)) {
    co_await state_.leadership.yield_to_requests();
    map_epoch = state_.shard.get_map().epoch;
    TargetId next_target_id{};
    while (const auto target_id =
               DeletionQueue::find_parked_target(*BackgroundTransaction(state_.leadership), next_target_id)) {
      next_target_id = TargetId{to_integer(*target_id) + 1};
      for (std::string cursor; !is_target_down(*target_id); co_await state_.leadership.yield_to_requests()) {
        co_await state_.leadership.wait_for_capacity();
        state_.deletions.unpark_blobs(*BackgroundTransaction(state_.leadership), *target_id, cursor);
        if (cursor.empty()) break;
      }
    }
  }
}

Task<> SpaceReclaimer::delete_page(uint64_t end_sequence, uint64_t map_epoch) {
  const DeletionQueue::Page page = DeletionQueue::read_page(
      state_.leadership.begin_transaction(), state_.deletions.get_first_sequence(), end_sequence);
  // The transactions that dropped the blobs must be committed first.
  co_await state_.leadership.commit_transaction();

  absl::btree_map<TargetId, std::vector<BlobId>> blob_ids_by_target;
  absl::flat_hash_set<BlobId> backed_up_blob_ids;
  for (const DroppedBlob& blob : page.blobs) {
    if (state_.changes.is_on_targets(blob.change_sequence))
      blob_ids_by_target[blob.target_id].push_back(blob.blob_id);
    else
      backed_up_blob_ids.insert(blob.blob_id);
  }
  for (const DroppedBlob& blob : page.blobs) state_.deleting_grant_ids.insert(get_grant_id(blob.blob_id));
  TargetSet failed_target_ids;
  TaskGroup requests;
  for (auto& [target_id, blob_ids] : blob_ids_by_target) {
    requests.spawn(delete_target_blobs(target_id, {std::move(blob_ids), map_epoch}, failed_target_ids));
  }
  co_await requests.join();

  co_await state_.leadership.wait_for_capacity();
  const BackgroundTransaction transaction(state_.leadership);
  state_.deletions.erase_page(*transaction, page);
  state_.deleting_grant_ids.clear();
  std::vector<BlobId> deleted_blob_ids;
  absl::btree_map<TargetId, std::vector<DroppedBlob>> parked_blobs;
  for (const DroppedBlob& blob : page.blobs) {
    const bool is_backed_up = backed_up_blob_ids.contains(blob.blob_id);
    if (!is_backed_up && !failed_target_ids.contains(blob.target_id)) {
      deleted_blob_ids.push_back(blob.blob_id);
    } else if (!is_backed_up && is_target_down(blob.target_id)) {
      parked_blobs[blob.target_id].push_back(blob);
    } else {
      state_.deletions.push(blob);
      ++postponed_count_;
    }
  }
  for (auto& [target_id, blobs] : parked_blobs) {
    RIDGE_RECORD_BRANCH("deletions parked");
    state_.deletions.park_blobs(*transaction, page, target_id, std::move(blobs));
  }
  std::ranges::sort(deleted_blob_ids);
  state_.grants.mark_deleted(*transaction, deleted_blob_ids);
  space_reclaimed_.notify_all();
}

Task<> SpaceReclaimer::wait_for_deletions() {
  while (state_.totals.get().counts.reclaiming_file_count > 0) co_await space_reclaimed_.wait();
  const DeletionQueue& queue = state_.deletions;
  for (std::optional<uint64_t> count; std::exchange(count, postponed_count_) != postponed_count_;) {
    const uint64_t end_sequence = queue.get_end_sequence() + uint64_t{queue.has_unflushed_blobs()};
    while (queue.get_first_sequence() < end_sequence) co_await space_reclaimed_.wait();
  }
}

// True if writers may soon wait for the space of the dropped blobs.
bool SpaceReclaimer::is_space_needed() const {
  if (space_reclaimed_.has_waiters()) return true;
  const ClusterMap& map = state_.shard.get_map();
  const uint64_t max_pending_bytes =
      state_.totals.get().counts.pending_deletion_count * kChunkSize * map.get_shard_count();
  return std::ranges::any_of(map.targets, [&](const TargetInfo& target) {
    return is_target_writable(target) && target.available_bytes < max_pending_bytes / map.targets.size();
  });
}

// The period only saves readers a retry, so it ends early if space is needed.
Task<> SpaceReclaimer::wait_for_grace_period(TimePoint start_time) {
  const TimePoint end_time = start_time + state_.options.deletion_grace_period;
  const uint64_t pending_count = state_.totals.get().counts.pending_deletion_count;
  do {
    co_await sleep_until(std::min(get_time() + kMinGracePeriod, end_time));
    // Deletions that a target did not answer are retried at the usual rate.
  } while (
      get_time() < end_time &&
      (state_.totals.get().counts.pending_deletion_count == previous_pending_count_ || !is_space_needed()));
  previous_pending_count_ = pending_count;
}

Task<> SpaceReclaimer::delete_dropped_blobs() {
  DeletionQueue& queue = state_.deletions;
  // The batches before this one have waited for the grace period.
  uint64_t ready_sequence = queue.get_first_sequence();
  uint64_t map_epoch = 0;
  while (true) {
    while (queue.get_first_sequence() == queue.get_end_sequence()) {
      previous_pending_count_ = 0;
      co_await queue.wait_for_batch();
    }
    const uint64_t observed_sequence = queue.get_end_sequence();
    const TimePoint observation_time = get_time();
    silent_target_ids_.clear();
    // It covers the observed batches, which the next round deletes.
    map_epoch = std::max(map_epoch, co_await space_reporter_.reserve_discarded_space());
    while (queue.get_first_sequence() < ready_sequence) co_await delete_page(ready_sequence, map_epoch);
    if (std::exchange(ready_sequence, observed_sequence) != observed_sequence)
      co_await wait_for_grace_period(observation_time);
  }
}

}  // namespace ridge
