// The LayoutEditor methods that take, advance, release and restore the snapshots of a file.

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/editor.h"
#include "layout/health.h"

namespace ridge {
namespace {

constexpr size_t kMaxChangedRangeCount = 16;

// Returns `chunk` with the retained copies of `mirror_ids` as its current contents. Their generations become
// new ones from `first_generation` on, so that no copy of the discarded contents counts as a source of their
// bytes. Each keeps its order, because a layer states what its ranges held at its generation.
Chunk restore_chunk(Chunk chunk, std::span<const MirrorId> mirror_ids, Generation first_generation) {
  absl::btree_map<Generation, Generation> new_generations;
  for (const MirrorId mirror_id : mirror_ids) {
    const auto retained_copy = std::ranges::find(chunk.retained_copies, mirror_id, &ChunkCopy::mirror_id);
    ChunkCopy& copy = get_or_add_copy(chunk, mirror_id);
    copy = retained_copy == chunk.retained_copies.end() ? ChunkCopy{.mirror_id = mirror_id} : *retained_copy;
    new_generations.try_emplace(copy.generation);
    for (const Layer& layer : copy.layers) new_generations.try_emplace(layer.generation);
  }
  for (auto& [old_generation, new_generation] : new_generations) new_generation = first_generation++;
  chunk.generation = new_generations.rbegin()->second;
  if (chunk.padded_generation != 0) chunk.padded_generation = chunk.generation;
  for (const MirrorId mirror_id : mirror_ids) {
    ChunkCopy& copy = *find_copy(chunk, mirror_id);
    copy.generation = chunk.generation;
    for (Layer& layer : copy.layers) layer.generation = new_generations.at(layer.generation);
  }
  return chunk;
}

}  // namespace

// Keeps the present contents through the change that follows.
void LayoutEditor::take_snapshot() {
  // The generation between the two steps of a truncating write is never the file's contents.
  const bool is_resync_running = std::exchange(is_resync_running_, false);
  if (layout_.chunk_counts.total == 0 || layout_.chunk_counts.lost > 0) return;
  const auto make_snapshot = [&](auto is_holder) {
    RetainedSnapshot snapshot{.generation = layout_.data_generation, .size = layout_.size};
    for (const Mirror& mirror : layout_.mirrors) {
      if (mirror.kind == MirrorKind::kData && is_holder(mirror)) snapshot.mirror_ids.push_back(mirror.id);
    }
    return snapshot;
  };
  if (!layout_.retained_snapshot && get_nominal_fault_tolerance(layout_) > 0) {
    release_snapshot(remove_candidate_snapshot());
    layout_.retained_snapshot =
        make_snapshot([&](const Mirror& mirror) { return is_mirror_current(layout_, mirror); });
  } else if (is_resync_running && !layout_.candidate_snapshot &&
             layout_.truncating_session_id == SessionId{} && has_redundancy(layout_) &&
             !has_sweep(layout_, Sweep::Kind::kZero) && !has_sweep(layout_, Sweep::Kind::kRecheck)) {
    layout_.candidate_snapshot = make_snapshot([](const Mirror& mirror) { return !mirror.is_nosync; });
    layout_.unprotected_candidate_chunk_count = layout_.chunk_counts.needing_resync;
  }
}

void LayoutEditor::record_changed_range(ByteRange range) {
  for (std::optional<RetainedSnapshot>* snapshot :
       {&layout_.retained_snapshot, &layout_.candidate_snapshot}) {
    if (!*snapshot || range.empty()) continue;
    RangeList& ranges = (*snapshot)->changed_ranges;
    ranges = unite_ranges(ranges, {{round_down(range.begin, kChunkSize), round_up(range.end, kChunkSize)}});
    for (uint64_t gap_size = 2 * kChunkSize; ranges.size() > kMaxChangedRangeCount; gap_size *= 2) {
      ranges = fill_gaps(ranges, gap_size);
    }
  }
}

std::optional<RetainedSnapshot> LayoutEditor::remove_candidate_snapshot() {
  layout_.unprotected_candidate_chunk_count = 0;
  return std::exchange(layout_.candidate_snapshot, std::nullopt);
}

// `snapshot` has been removed from the layout.
void LayoutEditor::release_snapshot(std::optional<RetainedSnapshot> snapshot) {
  if (!snapshot) return;
  for (const ByteRange range : snapshot->changed_ranges)
    start_sweep({.kind = Sweep::Kind::kRelease, .range = range});
}

void LayoutEditor::update_snapshots() {
  if ((!layout_.retained_snapshot && !layout_.candidate_snapshot) || layout_.chunk_counts.lost > 0) return;
  if (is_file_synchronized(layout_)) {
    release_snapshot(remove_candidate_snapshot());
    if (layout_.truncating_session_id == SessionId{})
      release_snapshot(std::exchange(layout_.retained_snapshot, std::nullopt));
  } else if (layout_.candidate_snapshot && layout_.unprotected_candidate_chunk_count == 0) {
    RIDGE_RECORD_BRANCH("candidate snapshot retained");
    release_snapshot(std::exchange(layout_.retained_snapshot, remove_candidate_snapshot()));
  }
}

void LayoutEditor::abandon_candidate_snapshot() {
  if (!layout_.candidate_snapshot) return;
  RIDGE_RECORD_BRANCH("candidate snapshot abandoned");
  release_snapshot(remove_candidate_snapshot());
  finish_edit();
}

void LayoutEditor::set_truncating_session(SessionId session_id) {
  if (std::exchange(layout_.truncating_session_id, session_id) != session_id) finish_edit();
}

Status LayoutEditor::restore_retained_snapshot() {
  if (!layout_.retained_snapshot) {
    return make_error(ErrorCode::kRefused,
                      "no earlier protected contents are retained; overwrite or delete the file");
  }
  const RetainedSnapshot snapshot = *layout_.retained_snapshot;
  std::vector<MirrorId> mirror_ids = snapshot.mirror_ids;
  std::erase_if(mirror_ids, [&](MirrorId mirror_id) { return get_mirror(mirror_id).is_nosync; });
  if (mirror_ids.empty()) {
    return make_error(ErrorCode::kRefused,
                      "only nosync mirror {} retains generation {}; clear the flag first",
                      snapshot.mirror_ids.front(), snapshot.generation);
  }

  Generation generation = get_next_generation();
  std::vector<std::pair<Chunk, Chunk>> changes;
  uint64_t changed_lost_count = 0;
  for (const ByteRange range : snapshot.changed_ranges) {
    for (Chunk& old_chunk : store_.scan_chunks(range.begin / kChunkSize, range.end / kChunkSize,
                                               kMaxAtomicChunkCount + 1 - changes.size())) {
      Chunk chunk = old_chunk;
      normalize_chunk(layout_, chunk);
      changed_lost_count += old_chunk.flags.is_lost;
      if (chunk.generation > snapshot.generation)
        chunk = restore_chunk(std::move(chunk), mirror_ids, get_next_generation());
      generation = std::max(generation, chunk.generation);
      if (const RangeList lost_ranges = find_lost_ranges(chunk, map_); !lost_ranges.empty()) {
        return make_error(ErrorCode::kRefused, "retained generation {} has lost bytes {} of chunk {}",
                          snapshot.generation, format_ranges(lost_ranges), chunk.index);
      }
      changes.emplace_back(std::move(old_chunk), std::move(chunk));
    }
    if (changes.size() > kMaxAtomicChunkCount) {
      return make_error(ErrorCode::kTooLarge, "a restore may change at most {} chunks", kMaxAtomicChunkCount);
    }
  }
  if (layout_.chunk_counts.lost > changed_lost_count) {
    return make_error(ErrorCode::kRefused, "retained generation {} has lost bytes in {} unchanged chunks",
                      snapshot.generation, layout_.chunk_counts.lost - changed_lost_count);
  }

  layout_.data_generation = generation;
  layout_.size = snapshot.size;
  layout_.truncating_session_id = {};
  std::erase_if(layout_.sweeps, [&](const Sweep& sweep) {
    return sweep.kind == Sweep::Kind::kZero && sweep.generation > snapshot.generation;
  });
  // The candidate is newer than the retained snapshot, so `changes` has all of its copies.
  remove_candidate_snapshot();
  for (auto& [old_chunk, chunk] : changes) {
    normalize_chunk(layout_, chunk);
    store_chunk(&old_chunk, std::move(chunk));
  }
  for (const MirrorId mirror_id : mirror_ids) {
    get_mirror(mirror_id).generation = generation;
    get_mirror(mirror_id).size = snapshot.size;
  }
  advance_current_mirrors({});
  finish_edit();
  return {};
}

}  // namespace ridge
