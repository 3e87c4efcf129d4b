#include "meta/files/resync/chunk_resyncer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/copy_plan.h"
#include "layout/domain_assignment.h"
#include "layout/health.h"
#include "layout/merge_rule.h"
#include "layout/overlap.h"
#include "meta/files/chunk_checks.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

// A plan can have several steps, such as one for each copy that must be written again.
constexpr int kMaxAttemptCount = 2 * kMaxDataMirrorCount;
constexpr int kMaxFailedAttemptCount = 3;
constexpr Duration kMergeRetryDelay = 300ms;
constexpr size_t kMaxReplacementCount = 2048;

class GrantPin {
 public:
  GrantPin(GrantTable& grants, GrantId grant_id) : grants_(grants), grant_id_(grant_id) {
    grants_.pin_grant(grant_id_);
  }
  GrantPin(const GrantPin&) = delete;
  ~GrantPin() { grants_.unpin_grant(grant_id_); }

 private:
  GrantTable& grants_;
  GrantId grant_id_;
};

ChunkFailure make_retry(Error error) { return {QueueSection::kRetrying, std::move(error)}; }

ChunkFailure make_pause_failure() { return make_retry(make_error(ErrorCode::kBusy, "resync is paused")); }

std::optional<ChunkFailure> get_worker_failure(const ResyncChunkReply& reply) {
  if (reply.failure_reason.empty()) return std::nullopt;
  const bool is_unplaceable =
      reply.failure_code == ErrorCode::kRefused || reply.failure_code == ErrorCode::kNoSpace;
  return ChunkFailure{is_unplaceable ? QueueSection::kUnplaceable : QueueSection::kRetrying,
                      {reply.failure_code, reply.failure_reason}};
}

// Returns the blobs of `reply` that have ids from `request`, sorted by id.
std::vector<BlobRef> list_new_blobs(const ResyncChunkRequest& request, const ResyncChunkReply& reply,
                                    uint64_t& byte_count) {
  const ResyncResult& result = reply.result;
  std::vector<BlobRef> blobs = reply.abandoned_blobs;
  for (const CopyResult& copy : result.copies) {
    if (!copy.layer) continue;
    visit_layer_blobs(*copy.layer, [&](const BlobRef& blob, uint64_t size) {
      if (to_integer(blob.blob_id) - to_integer(request.first_blob_id) >= request.blob_id_count) return;
      blobs.push_back(blob);
      byte_count += size;
    });
  }
  for (const BlobReplacement& replacement : result.replacements) blobs.push_back(replacement.new_blob);
  std::ranges::sort(blobs, {}, &BlobRef::blob_id);
  return blobs;
}

// Returns the new blobs that the result may attach.
std::vector<BlobRef> list_result_blobs(const ResyncChunkRequest& request, const ResyncChunkReply& reply) {
  uint64_t byte_count = 0;
  std::vector<BlobRef> blobs = list_new_blobs(request, reply, byte_count);
  std::erase_if(blobs,
                [&](const BlobRef& blob) { return std::ranges::count(reply.abandoned_blobs, blob) > 0; });
  return blobs;
}

bool is_whole_scope(const ResyncScope& scope) {
  return !scope.is_repair_only && scope.only_mirror_ids.empty();
}

bool has_unprotected_candidate(const std::optional<ChunkSnapshot>& snapshot) {
  return snapshot && snapshot->chunk.flags.is_candidate_unprotected &&
         !snapshot->chunk.candidate_copies.empty();
}

// The plan for a lost chunk writes no copies, so it has the blobs of snapshots already.
bool needs_snapshot_repair(const std::optional<ChunkSnapshot>& snapshot) {
  return snapshot && snapshot->chunk.flags.needs_repair && !snapshot->chunk.flags.is_lost &&
         !(snapshot->chunk.retained_copies.empty() && snapshot->chunk.candidate_copies.empty());
}

uint64_t count_replaced_bytes(const Chunk& chunk, const ResyncResult& result) {
  if (result.replacements.empty()) return 0;
  uint64_t byte_count = 0;
  for (const SizedBlob& sized : list_blobs(chunk)) {
    if (std::ranges::count(result.replacements, sized.blob.blob_id, &BlobReplacement::old_blob_id) > 0) {
      byte_count += sized.size;
    }
  }
  return byte_count;
}

bool has_unknown_target(const ResyncResult& result, const ClusterMap& map) {
  bool is_unknown = false;
  const auto check_blob = [&](const BlobRef& blob) {
    is_unknown |= map.find_target(blob.target_id) == nullptr;
  };
  for (const CopyResult& copy : result.copies) {
    if (copy.layer) visit_blobs(*copy.layer, check_blob);
  }
  for (const BlobReplacement& replacement : result.replacements) check_blob(replacement.new_blob);
  return is_unknown;
}

// The new blobs of a result replace readable ones, so their targets must be up too.
Status check_destinations(FileState& state, Transaction& transaction, std::span<const BlobRef> blobs) {
  const ClusterMap& map = state.map_tracker.update_map(transaction);
  for (const BlobRef& blob : blobs) {
    const bool is_down = map.find_target(blob.target_id)->state == TargetState::kDown;
    if (!is_down && !state.map_tracker.refuses_new_blobs(blob.target_id)) continue;
    RIDGE_RECORD_BRANCH("resync onto an unwritable target refused");
    return make_error(ErrorCode::kUnreachable, "new blob {} is on {}, which is down, failed or draining",
                      blob.blob_id, get_server_name(map, blob.target_id));
  }
  return state.late_blobs.check_new_blobs(blobs);
}

// A target that has reported a change since `request_map` may have the blob again. The reconciliation for
// that change decides, and it may be over.
void discard_outdated_missing_blobs(ResyncResult& result, const Chunk& chunk, const ClusterMap& request_map,
                                    const ClusterMap& map) {
  if (result.missing_blob_ids.empty() || RIDGE_IS_BUG_PLANTED("late-result-marks-blob-missing")) return;
  visit_blobs(chunk, [&](const BlobRef& blob) {
    const TargetInfo* target = request_map.find_target(blob.target_id);
    if (target != nullptr && target->reconcile_sequence != map.find_target(target->id)->reconcile_sequence)
      std::erase(result.missing_blob_ids, blob.blob_id);
  });
}

// False for necessary work that has no placement with the chunk's fault tolerance, and while writers wait.
bool must_keep_fault_tolerance(const FileLayout& layout, const ResyncChunkRequest& request,
                               const ResyncScope& scope, const ClusterMap& map) {
  // A result without new bytes has no request.
  if (scope.should_fold || request.plan.empty() || RIDGE_IS_BUG_PLANTED("resync-ignores-fault-tolerance"))
    return false;
  // The targets may have filled up since the plan, so that no assignment is left.
  const Chunk& chunk = request.chunk;
  const bool is_optional_merge = request.plan.replaced_blob_ids.empty() && !chunk.flags.needs_repair &&
                                 scope.evacuated_target_ids.empty() && !is_chunk_stale(layout, chunk) &&
                                 !is_merge_urgent(get_current_copy(chunk)) &&
                                 !violates_placement_rule(layout, chunk, map);
  if (request.plan.destination || is_optional_merge) return true;
  // A worker of format 5 does not follow assign_domains(), so all of its results could be refused.
  if (!is_feature_enabled(Feature::kFormatVersion6, map.format_version)) return false;
  const std::optional<DomainAssignment> assignment =
      assign_domains(request.chunk, request.plan, map, request.mirror_pools, request.excluded_target_ids);
  return assignment && assignment->keeps_fault_tolerance;
}

// True if no byte of the chunk dates from `generation` or earlier.
bool is_overwritten_since(const Chunk& chunk, Generation generation) {
  const std::vector<Layer>& layers = get_current_copy(chunk).layers;
  return !layers.empty() && layers.front().generation > generation;
}

}  // namespace

class ChunkResyncer::ChunkLock {
 public:
  ChunkLock(ChunkResyncer& resyncer, ChunkId id) : resyncer_(resyncer), id_(id) {
    resyncer_.locked_chunks_.insert(id_);
  }
  ChunkLock(const ChunkLock&) = delete;
  ~ChunkLock() {
    resyncer_.locked_chunks_.erase(id_);
    resyncer_.chunk_unlocked_.notify_all();
  }

 private:
  ChunkResyncer& resyncer_;
  ChunkId id_;
};

std::optional<ChunkSnapshot> ChunkResyncer::read_snapshot(InodeId inode_id, ChunkIndex index) {
  const BackgroundTransaction transaction(state_.leadership);
  std::optional<Inode> inode = state_.find_file(*transaction, inode_id);
  std::optional<Chunk> chunk = inode ? state_.chunks.load_chunk(*transaction, *inode, index) : std::nullopt;
  if (!chunk) return std::nullopt;
  normalize_stored_chunk(*inode, *chunk);
  return ChunkSnapshot{std::move(inode->contents.layout), std::move(*chunk)};
}

ResyncPlan ChunkResyncer::make_plan(const ChunkAssignment& task, const ChunkSnapshot& snapshot) const {
  ResyncPlan plan = plan_resync(snapshot.layout, snapshot.chunk, state_.shard.get_map(), task.scope);
  if (plan.replaced_blob_ids.size() > kMaxReplacementCount)
    plan.replaced_blob_ids.resize(kMaxReplacementCount);
  return plan;
}

std::optional<ChunkFailure> ChunkResyncer::explain_empty_plan(const ChunkAssignment& task) {
  const BackgroundTransaction transaction(state_.leadership);
  std::optional<Inode> inode = state_.find_file(*transaction, task.inode_id);
  if (!inode) return std::nullopt;
  FileEdit edit(state_, *transaction, *inode);
  edit.get_editor().recheck_chunk(task.index);
  if (edit.has_changed_layout()) edit.finish_and_store();
  const std::optional<Chunk> chunk = edit.load_chunk(task.index);
  if (!chunk) return std::nullopt;
  if (chunk->flags.is_lost) {
    return ChunkFailure{QueueSection::kLost,
                        make_error(ErrorCode::kDataUnavailable,
                                   "chunk {} has lost bytes; see 'ridge lost list'", task.index)};
  }
  if (!is_whole_scope(task.scope) ||
      !(chunk->flags.needs_resync || chunk->flags.needs_repair || chunk->flags.needs_separation))
    return std::nullopt;
  return make_retry(make_error(ErrorCode::kDataUnavailable, "chunk {} cannot be improved now", task.index));
}

std::optional<ChunkFailure> ChunkResyncer::check_sources(const ChunkSnapshot& snapshot,
                                                         const ResyncPlan& plan) const {
  const ClusterMap& map = state_.shard.get_map();
  const BlobRef* unavailable_blob = nullptr;
  for (const Layer& layer : get_current_copy(snapshot.chunk).layers) {
    for (const BlobRef& blob : layer.units) {
      if (!is_blob_available(blob, map) && !is_blob_lost(blob, map)) unavailable_blob = &blob;
    }
  }
  if (unavailable_blob == nullptr || !plan.replaced_blob_ids.empty() ||
      assess_chunk(snapshot.layout, snapshot.chunk, map).unavailable_ranges.empty()) {
    return std::nullopt;
  }
  return make_retry(make_error(ErrorCode::kDataUnavailable,
                               "the only current copy of chunk {} is on {}, which is down",
                               snapshot.chunk.index, get_server_name(map, unavailable_blob->target_id)));
}

ChunkResyncer::Attempt ChunkResyncer::commit_result(const ChunkAssignment& task, const FileLayout& snapshot,
                                                    const ResyncChunkRequest& request, ResyncChunkReply reply,
                                                    ChunkOutcome& outcome) {
  const BackgroundTransaction transaction(state_.leadership);
  std::erase_if(reply.abandoned_blobs, [&](const BlobRef& blob) {
    return state_.shard.get_map().find_target(blob.target_id) == nullptr;
  });
  uint64_t written_bytes = 0;
  const std::vector<BlobRef> blobs = list_new_blobs(request, reply, written_bytes);
  if (const Status claim = state_.grants.check_claim(kLeaderSession, blobs); !claim) {
    return {make_retry(claim.error())};
  }
  if (reply.result.chunk_index != task.index || has_unknown_target(reply.result, state_.shard.get_map())) {
    return {
        make_retry(make_error(ErrorCode::kProtocol, "the resync result of chunk {} is invalid", task.index))};
  }
  Attempt attempt{get_worker_failure(reply)};
  std::optional<Inode> inode = state_.find_file(*transaction, task.inode_id);
  const Status destination_status =
      check_destinations(state_, *transaction, list_result_blobs(request, reply));
  state_.claim_blobs(*transaction, blobs);
  if (!inode || (task.is_pausable && state_.is_resync_paused())) {
    state_.chunks.queue_dropped_blobs();
    return inode ? Attempt{make_pause_failure()} : Attempt();
  }
  if (!destination_status) {
    state_.chunks.queue_dropped_blobs();
    return {make_retry(destination_status.error())};
  }

  const uint64_t replaced_bytes = count_replaced_bytes(request.chunk, reply.result);
  FileEdit edit(state_, *transaction, *inode);
  const std::vector<BlobId> missing_blob_ids = reply.result.missing_blob_ids;
  const Result<bool> is_accepted = edit.get_editor().apply_resync(
      snapshot, task.scope, std::move(reply.result),
      [&] { return must_keep_fault_tolerance(snapshot, request, task.scope, state_.shard.get_map()); });
  if (!is_accepted) {
    attempt.failure = make_retry(is_accepted.error());
    if (!missing_blob_ids.empty()) edit.get_editor().recheck_chunk(task.index, missing_blob_ids);
  }
  attempt.is_accepted = is_accepted && *is_accepted;
  attempt.has_changed_chunk = edit.has_changed_layout();
  if (!attempt.has_changed_chunk) {
    state_.chunks.queue_dropped_blobs();
    return attempt;
  }
  QueueUpdate update;
  // A move finds no lost bytes, so it does not return their file to the backlog.
  if (const std::optional<QueueEntry>& entry = inode->contents.queue_entry;
      task.scope.is_move() && entry && entry->section == QueueSection::kLost) {
    update.parked_section = QueueSection::kLost;
  }
  edit.finish_and_store(update);
  outcome.is_file_dequeued = !inode->contents.queue_entry;
  outcome.moved_bytes += replaced_bytes;
  state_.statistics.written_bytes += written_bytes + replaced_bytes;
  state_.statistics.repaired_bytes += replaced_bytes;
  return attempt;
}

Task<ChunkResyncer::Attempt> ChunkResyncer::run_plan(const ChunkAssignment& task, ChunkSnapshot snapshot,
                                                     ResyncPlan plan, ChunkOutcome& outcome) {
  if (std::optional<ResyncResult> result = resync_without_data(snapshot.chunk, plan)) {
    co_await state_.leadership.wait_for_capacity();
    co_return commit_result(task, snapshot.layout, {}, {std::move(*result)}, outcome);
  }
  PlanSize size = measure_plan(snapshot.chunk, plan);
  const ResyncPacer::Charge charge(state_.pacer, size.written_bytes);
  const auto get_versions = [&] {
    return std::pair(state_.get_edit_count(task.inode_id), state_.map_tracker.get_placement_version());
  };
  const auto snapshot_versions = get_versions();
  const Result<WorkerPool::Slot> slot =
      co_await workers_.acquire_slot(snapshot.chunk, plan, size.source_bytes);
  if (!slot) co_return Attempt{make_retry(slot.error())};
  if (task.is_pausable && state_.is_resync_paused()) co_return Attempt{make_pause_failure()};
  if (get_versions() != snapshot_versions && !snapshot.is_candidate) {
    std::optional<ChunkSnapshot> new_snapshot = read_snapshot(task.inode_id, task.index);
    if (!new_snapshot) co_return Attempt();
    snapshot = std::move(*new_snapshot);
    plan = make_plan(task, snapshot);
    if (plan.empty() || resync_without_data(snapshot.chunk, plan)) co_return Attempt();
    size = measure_plan(snapshot.chunk, plan);
  }

  const std::shared_ptr<const ClusterMap> request_map = state_.connection.get_map();
  ResyncChunkRequest request{.map_epoch = request_map->epoch,
                             .chunk = std::move(snapshot.chunk),
                             .plan = std::move(plan),
                             .excluded_target_ids = task.excluded_target_ids,
                             .suspect_target_ids = workers_.list_suspect_targets(),
                             .mirror_pools = list_mirror_pools(snapshot.layout)};
  request.blob_id_count = size.blob_count + kSpareBlobIdCount;
  request.first_blob_id = co_await blob_ids_.allocate_blob_ids(request.blob_id_count);
  const GrantPin pin(state_.grants, get_grant_id(request.first_blob_id));
  Result<ResyncChunkReply> reply = co_await workers_.call_worker(*slot, request);
  if (!reply) co_return Attempt{make_retry(reply.error())};
  if (has_unknown_target(reply->result, state_.shard.get_map())) {
    if (const Status status = co_await state_.connection.refresh_map(); !status) {
      co_return Attempt{make_retry(status.error())};
    }
  }
  const std::vector<BlobRef> result_blobs = list_result_blobs(request, *reply);
  co_await state_.late_blobs.wait_for_answers(result_blobs);
  co_await state_.leadership.wait_for_capacity();
  const bool awaits_space = !reply->failure_reason.empty() && reply->failure_code == ErrorCode::kBusy &&
                            is_merge(request.chunk, request.plan);
  discard_outdated_missing_blobs(reply->result, request.chunk, *request_map, state_.shard.get_map());
  Attempt attempt = commit_result(task, snapshot.layout, request, std::move(*reply), outcome);
  // The slot holds back the next merges until deletions have freed space.
  if (awaits_space) co_await sleep_for(kMergeRetryDelay);
  co_return attempt;
}

// Resyncs the chunk as it was at the file's candidate snapshot, or else gives that snapshot up.
Task<> ChunkResyncer::protect_candidate(const ChunkAssignment& task) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    std::optional<ChunkSnapshot> snapshot = read_snapshot(task.inode_id, task.index);
    if (!has_unprotected_candidate(snapshot)) co_return;
    snapshot->chunk = get_candidate_version(snapshot->chunk);
    snapshot->is_candidate = true;
    RIDGE_RECORD_BRANCH("candidate version resynced");
    // The result completes no generation of a mirror.
    snapshot->layout.data_generation = 0;
    ResyncPlan plan = make_plan(task, *snapshot);
    if (plan.empty() || check_sources(*snapshot, plan)) break;
    ChunkOutcome outcome;
    if ((co_await run_plan(task, std::move(*snapshot), std::move(plan), outcome)).failure) break;
  }
  const BackgroundTransaction transaction(state_.leadership);
  std::optional<Inode> inode = state_.find_file(*transaction, task.inode_id);
  if (!inode) co_return;
  FileEdit edit(state_, *transaction, *inode);
  edit.get_editor().abandon_candidate_snapshot();
  edit.finish_and_store();
}

Task<ChunkOutcome> ChunkResyncer::resync_chunk(ChunkAssignment task, std::optional<ChunkSnapshot> snapshot) {
  while (locked_chunks_.contains({task.inode_id, task.index})) {
    snapshot.reset();
    co_await chunk_unlocked_.wait();
  }
  const ChunkLock lock(*this, {task.inode_id, task.index});
  if (!snapshot) snapshot = read_snapshot(task.inode_id, task.index);
  const bool is_repair = snapshot && snapshot->chunk.flags.needs_repair;
  ChunkOutcome outcome = co_await run_attempts(task, std::move(snapshot));
  if (!is_repair || outcome.is_file_dequeued || !is_whole_scope(task.scope) || task.scope.should_fold ||
      task.scope.is_move() || RIDGE_IS_BUG_PLANTED("repair-waits-for-snapshot-release"))
    co_return outcome;

  // A plan that writes copies omits the blobs of snapshots, and writers can keep the chunk stale without end.
  snapshot = read_snapshot(task.inode_id, task.index);
  if (!needs_snapshot_repair(snapshot)) co_return outcome;
  task.scope.is_repair_only = true;
  ChunkOutcome repair_outcome = co_await run_attempts(task, std::move(snapshot));
  if (outcome.failure) repair_outcome.failure = std::move(outcome.failure);
  co_return repair_outcome;
}

Task<ChunkOutcome> ChunkResyncer::run_attempts(const ChunkAssignment& task,
                                               std::optional<ChunkSnapshot> snapshot) {
  if (is_whole_scope(task.scope) && has_unprotected_candidate(snapshot)) {
    co_await protect_candidate(task);
    snapshot = read_snapshot(task.inode_id, task.index);
  }
  const Generation first_generation = snapshot ? snapshot->chunk.generation : 0;
  ChunkOutcome outcome;
  int failed_count = 0;
  for (int attempt_count = 0; snapshot; ++attempt_count) {
    ResyncPlan plan = make_plan(task, *snapshot);
    // Both the plan and its explanation visit all ranges of a degraded chunk once for each layer.
    if (plan.empty() && snapshot->chunk.flags.is_degraded) co_await yield_now();
    outcome.failure = plan.empty() ? explain_empty_plan(task) : check_sources(*snapshot, plan);
    if (plan.empty() || outcome.failure) break;
    if (attempt_count == kMaxAttemptCount) {
      outcome.failure = make_retry(make_error(ErrorCode::kBusy, "chunk {} still needs work after {} attempts",
                                              task.index, attempt_count));
      break;
    }
    // The chunk is protected without a separation, which the scheduler retries.
    const bool is_optional = plan.requires_unused_domains && !task.is_pausable;
    Attempt attempt = co_await run_plan(task, std::move(*snapshot), std::move(plan), outcome);
    ++(attempt.failure ? state_.statistics.failed_task_count : state_.statistics.completed_task_count);
    if (attempt.failure ? is_optional : outcome.is_file_dequeued) break;
    // An attempt can fail without a suspension, and each plan visits all ranges of the chunk.
    if (attempt.failure) co_await yield_now();
    snapshot = read_snapshot(task.inode_id, task.index);
    if (!snapshot) break;
    // Later writes are the work of a later call.
    const bool has_later_write = snapshot->chunk.generation > first_generation;
    if (attempt.failure) {
      spdlog::debug("resync of chunk {} of inode {} failed: {}", task.index, task.inode_id,
                    attempt.failure->error.message);
      const bool is_final = attempt.failure->section == QueueSection::kUnplaceable ||
                            ++failed_count >= kMaxFailedAttemptCount ||
                            (task.is_pausable && state_.is_resync_paused());
      if (!is_final || (attempt.has_changed_chunk && !has_later_write)) continue;
      outcome.failure = std::move(attempt.failure);
      break;
    }
    if (has_later_write && !snapshot->chunk.flags.is_degraded &&
        (attempt.is_accepted || is_overwritten_since(snapshot->chunk, first_generation))) {
      break;
    }
  }
  // A write may have started a candidate snapshot during this call.
  if (is_whole_scope(task.scope) && !outcome.failure && !outcome.is_file_dequeued &&
      has_unprotected_candidate(snapshot))
    co_await protect_candidate(task);
  co_return outcome;
}

}  // namespace ridge
