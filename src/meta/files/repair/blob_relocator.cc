#include "meta/files/repair/blob_relocator.h"

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr Duration kPollInterval = 2s;
// The longest time between two passes over chunks that could not move.
constexpr Duration kMaxPassInterval = 10min;
// After a pass without a move, the next one waits this many times as long as that took.
constexpr int kIdleTimeFactor = 10;
constexpr size_t kStepChunkCount = RIDGE_STEP_SIZE(64);
constexpr size_t kMaxTaskCount = 8;
// A longer resync queue means a burst or a repair. Steps then start only this often.
constexpr uint64_t kMaxIdleQueueLength = 8;
constexpr Duration kMaxYieldTime = 1min;

}  // namespace

BlobRelocator::BlobRelocator(FileState& state, ChunkResyncer& resyncer) : state_(state), resyncer_(resyncer) {
  task_.spawn(run_passes());
}

Task<> BlobRelocator::run_passes() {
  // Of the last pass, if it could move nothing: the number of displaced chunks, and the map epoch.
  std::pair<uint64_t, uint64_t> stalled_inputs;
  for (TimePoint start_time;;) {
    co_await sleep_for(kPollInterval);
    const std::pair inputs(state_.totals.get().counts.displaced_chunk_count, state_.shard.get_map().epoch);
    if (inputs.first == 0 || (inputs == stalled_inputs && get_time() < start_time + kMaxPassInterval))
      continue;
    co_await yield_to_resync();
    start_time = get_time();
    Pass pass;
    co_await run_pass(pass);
    stalled_inputs = pass.has_moved_blob || pass.has_postponed_chunk ? decltype(stalled_inputs)() : inputs;
    if (!pass.has_moved_blob)
      co_await sleep_for(std::min(kIdleTimeFactor * (get_time() - start_time), kMaxPassInterval));
  }
}

Task<> BlobRelocator::run_pass(Pass& pass) {
  TaskGroup tasks;
  for (std::string cursor;; co_await yield_to_resync()) {
    std::vector<std::string> keys;
    scan_key_suffixes(*BackgroundTransaction(state_.leadership), make_displaced_chunk_key(), cursor,
                      [&](std::string_view key, std::string_view /*value*/) {
                        keys.emplace_back(key);
                        return keys.size() < kStepChunkCount;
                      });
    for (std::string_view key : keys) {
      co_await tasks.join(kMaxTaskCount - 1);
      co_await state_.leadership.yield_to_requests();
      co_await state_.leadership.wait_for_capacity();
      const auto inode_id = take_key_component<InodeId>(key);
      tasks.spawn(relocate_chunk(inode_id, take_key_component<ChunkIndex>(key), pass));
    }
    if (keys.size() < kStepChunkCount) break;
    cursor = keys.back() + '\0';
  }
  co_await tasks.join();
}

Task<> BlobRelocator::yield_to_resync() {
  const FileCounts& counts = state_.totals.get().counts;
  const TimePoint deadline = get_time() + kMaxYieldTime;
  while (state_.is_resync_paused() ||
         (get_time() < deadline &&
          counts.exposed_queue_length + counts.redundant_queue_length > kMaxIdleQueueLength))
    co_await sleep_for(kPollInterval);
}

Task<> BlobRelocator::relocate_chunk(InodeId inode_id, ChunkIndex index, Pass& pass) {
  std::optional<ChunkSnapshot> snapshot = resyncer_.read_snapshot(inode_id, index);
  if (!snapshot) co_return;
  // Resync or repair comes first, and may replace the blobs.
  if (snapshot->chunk.flags.needs_work()) {
    pass.has_postponed_chunk = true;
    co_return;
  }
  const ChunkOutcome outcome = co_await resyncer_.resync_chunk(
      {inode_id, index, {.is_repair_only = true, .should_relocate = true}, /*is_pausable=*/true},
      std::move(snapshot));
  pass.has_postponed_chunk |= outcome.failure.has_value();
  pass.has_moved_blob |= outcome.moved_bytes > 0;
  if (outcome.moved_bytes > 0) RIDGE_RECORD_BRANCH("displaced blob moved back");
}

}  // namespace ridge
