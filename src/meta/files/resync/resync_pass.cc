#include "meta/files/resync/resync_pass.h"

#include <array>

#include "base/simulation_hooks.h"
#include "layout/copy_plan.h"
#include "layout/overlap.h"
#include "meta/files/chunk_checks.h"
#include "meta/files/file_edit.h"

namespace ridge {
namespace {

constexpr size_t kSweepStepChunkCount = RIDGE_STEP_SIZE(256);
constexpr size_t kCandidatePageSize = RIDGE_STEP_SIZE(64);
constexpr size_t kMaxPassConcurrency = 256;
// Readers and commits pay for each layer, and folding a chunk without gaps loses nothing to later writes.
constexpr size_t kMaxDeferredLayerCount = 64;

// A worker reports kBusy while space may be about to return.
bool is_lack_of_space(const Error& error) {
  return error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kBusy;
}

bool has_all_redundancy(const ChunkSnapshot& snapshot, const ClusterMap& map) {
  const auto& [layout, chunk, is_candidate] = snapshot;
  return !chunk.flags.needs_repair && !is_chunk_stale(layout, chunk) &&
         !violates_placement_rule(layout, chunk, map);
}

}  // namespace

bool DeferralRule::should_defer(const FileLayout& layout, const Chunk& chunk,
                                const FileOptions& options) const {
  const ChunkCopy& copy = get_current_copy(chunk);
  if (chunk.flags.needs_repair || copy.layers.empty() || get_patch_load_percent(chunk, options) >= 50) {
    return false;
  }
  const uint64_t length = intersect_range(get_chunk_range(chunk.index), {0, layout.size}).size();
  // A single write with small gaps, such as an HDF5 file, is complete.
  const bool is_one_dense_write = copy.layers.size() == 1 && 4 * count_bytes(copy.data_ranges) >= 3 * length;
  if (copy.data_ranges != RangeList{{0, length}} && !is_one_dense_write) return !is_file_idle;
  return !is_copy_filled_once(copy) && chunk.generation > debounced_generation &&
         copy.layers.size() < kMaxDeferredLayerCount;
}

std::optional<Inode> advance_sweeps(FileState& state, InodeId inode_id) {
  const BackgroundTransaction transaction(state.leadership);
  std::optional<Inode> inode = state.find_file(*transaction, inode_id);
  if (!inode || inode->contents.layout.sweeps.empty()) return inode;
  FileEdit edit(state, *transaction, *inode);
  edit.get_editor().run_sweeps(kSweepStepChunkCount);
  edit.finish_and_store();
  return inode;
}

Task<std::optional<Inode>> PassRunner::finish_sweeps(InodeId inode_id) {
  while (true) {
    // run_transfers() advances the sweeps of a source.
    co_await state_.transfers.wait_for_transfer(inode_id);
    std::optional<Inode> inode = advance_sweeps(state_, inode_id);
    if (!inode || inode->contents.layout.sweeps.empty()) co_return inode;
    co_await state_.leadership.yield_to_requests();
    co_await state_.leadership.wait_for_capacity();
  }
}

std::vector<ChunkIndex> PassRunner::list_candidates(InodeId inode_id, const PassOptions& options,
                                                    ChunkIndex first_index) {
  const BackgroundTransaction transaction(state_.leadership);
  const std::optional<Inode> inode = state_.find_file(*transaction, inode_id);
  if (!inode) return {};
  if (options.scope.only_mirror_ids.empty()) {
    return ChunkTable::list_chunks_with_work(*transaction, *inode, first_index, kCandidatePageSize);
  }
  // The flags of a chunk ignore mirrors with nosync.
  std::vector<ChunkIndex> indexes;
  if (first_index == 0 && inode->contents.first_chunk) indexes.push_back(0);
  scan_key_suffixes(*transaction, make_key(FileKey::kChunk, inode_id), make_key(first_index),
                    [&](std::string_view key, std::string_view /*value*/) {
                      indexes.push_back(take_key_component<ChunkIndex>(key));
                      return indexes.size() < kCandidatePageSize;
                    });
  return indexes;
}

bool PassRunner::is_selected(InodeId inode_id, const FileLayout& layout, const Chunk& chunk,
                             const PassOptions& options, PassResult& result) const {
  if (chunk.flags.is_lost && chunk.generation <= options.lost_base_generation) return false;
  if (!options.scope.only_mirror_ids.empty()) return true;
  if (options.scope.is_repair_only ? !chunk.flags.needs_repair : !chunk.flags.needs_work()) return false;
  const bool is_deferred = options.deferral_rule &&
                           (options.deferral_rule->should_defer(layout, chunk, state_.options) ||
                            (!chunk.flags.needs_repair && state_.claims.is_claimed(inode_id, chunk.index)));
  result.has_deferred_chunks |= is_deferred;
  return !is_deferred;
}

std::optional<ChunkSnapshot> PassRunner::select_chunk(InodeId inode_id, ChunkIndex index,
                                                      const PassOptions& options, PassResult& result) {
  std::optional<ChunkSnapshot> snapshot = resyncer_.read_snapshot(inode_id, index);
  if (snapshot && !is_selected(inode_id, snapshot->layout, snapshot->chunk, options, result))
    snapshot.reset();
  return snapshot;
}

Task<> PassRunner::run_chunk(InodeId inode_id, ChunkSnapshot snapshot, const PassOptions& options,
                             PassResult& result, Semaphore::Permit /*permit*/) {
  const ChunkIndex index = snapshot.chunk.index;
  ChunkAssignment task{inode_id, index, options.scope, options.is_pausable};
  ChunkOutcome outcome = co_await resyncer_.resync_chunk(std::move(task), std::move(snapshot));
  result.is_file_dequeued = outcome.is_file_dequeued;
  if (outcome.failure && options.is_merge_optional && is_lack_of_space(outcome.failure->error)) {
    const std::optional<ChunkSnapshot> current = resyncer_.read_snapshot(inode_id, index);
    if (current && has_all_redundancy(*current, state_.shard.get_map())) co_return;
  }
  if (outcome.failure && (!result.failure || outcome.failure->section < result.failure->section)) {
    result.failure = std::move(outcome.failure);
    result.failed_index = index;
  }
}

Task<> PassRunner::fold_chunk(const Inode& inode, ChunkIndex index) {
  const ResyncScope full_scope{.should_fold = true};
  // It leaves the protected layers as they are, unless the chunk has all of its redundancy.
  const ResyncScope primary_scope{.only_mirror_ids = {get_primary_mirror(inode.contents.layout).id},
                                  .should_fold = true};
  const ResyncScope degraded_scope{.should_fold = true, .allows_degraded_fold = true};
  for (const ResyncScope* scope : std::array{&full_scope, &primary_scope, &degraded_scope}) {
    ChunkAssignment task{inode.id, index, *scope, scope != &primary_scope};
    if (task.is_pausable && state_.is_resync_paused()) continue;
    co_await resyncer_.resync_chunk(std::move(task));
    if (!state_.chunks.is_chunk_overfull(inode.id, index)) co_return;
  }
  state_.chunks.record_residual_load(inode.id, index);
}

Task<PassResult> PassRunner::run_pass(Inode inode, const PassOptions& options) {
  PassResult result;
  InodeContents& contents = inode.contents;
  if (contents.first_chunk && contents.layout.chunk_counts.total == 1) {
    normalize_stored_chunk(inode, *contents.first_chunk);
    if (is_selected(inode.id, contents.layout, *contents.first_chunk, options, result)) {
      co_await run_chunk(inode.id, {std::move(contents.layout), std::move(*contents.first_chunk)}, options,
                         result, {});
    }
    co_return result;
  }

  const Generation generation = contents.layout.data_generation;
  // A pass without a deferral rule is overdue, or someone waits for it.
  const TimePoint pacing_end = get_time() + (options.deferral_rule ? state_.options.max_paced_age : 0s);
  TaskGroup tasks;
  bool is_stopped = false;
  for (ChunkIndex next_index = options.first_index; !is_stopped;) {
    const std::vector<ChunkIndex> indexes = list_candidates(inode.id, options, next_index);
    for (const ChunkIndex index : indexes) {
      co_await tasks.join(kMaxPassConcurrency - 1);
      while (get_time() < pacing_end && state_.pacer.should_wait())
        co_await sleep_for(ResyncPacer::kPollInterval);
      Semaphore::Permit permit = co_await chunk_slots_.acquire();
      if (get_time() >= options.deadline || (options.is_pausable && state_.is_resync_paused())) {
        result.next_index = index;
        break;
      }
      std::optional<ChunkSnapshot> snapshot = select_chunk(inode.id, index, options, result);
      // Newer chunks are left to the next pass, so that the pass over a growing file ends.
      if (!snapshot || snapshot->chunk.created_generation > generation) continue;
      tasks.spawn(run_chunk(inode.id, std::move(*snapshot), options, result, std::move(permit)));
    }
    is_stopped = result.next_index || indexes.size() < kCandidatePageSize;
    if (!is_stopped) next_index = indexes.back() + 1;
    co_await state_.leadership.yield_to_requests();
  }
  co_await tasks.join();
  result.is_file_dequeued = false;
  co_return result;
}

}  // namespace ridge
