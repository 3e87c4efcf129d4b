// The parts of LayoutEditor that every change shares: chunk accounting, sweeps and the retained snapshot.

#include "layout/editor.h"

#include <algorithm>

#include "base/assertion.h"
#include "base/simulation_hooks.h"
#include "layout/accounting.h"
#include "layout/copy_plan.h"
#include "layout/omitted_bytes.h"
#include "layout/record_size.h"

namespace ridge {
namespace {

// The chunks that a sweep visits in the transaction that starts it.
constexpr size_t kInlineSweepChunkCount = RIDGE_STEP_SIZE(64);

bool has_blobs(const Chunk& chunk) {
  bool has_layer = false;
  visit_layers(chunk, [&](const Layer& /*layer*/) { has_layer = true; });
  return has_layer;
}

}  // namespace

std::optional<Chunk> LayoutEditor::load_chunk(ChunkIndex index, Chunk& normalized_chunk) {
  std::optional<Chunk> stored_chunk =
      layout_.chunk_counts.total == 0 ? std::nullopt : store_.load_chunk(index);
  if (stored_chunk) {
    normalized_chunk = *stored_chunk;
    normalize_chunk(layout_, normalized_chunk);
  }
  return stored_chunk;
}

bool LayoutEditor::store_chunk(const Chunk* old_chunk, Chunk chunk) {
  if (old_chunk != nullptr) account_chunk(layout_, *old_chunk, -1);
  if (!chunk.candidate_copies.empty() && estimate_record_size(chunk) > kMaxStoredRecordBytes) {
    chunk.candidate_copies.clear();
    chunk.candidate_generation = 0;
    has_dropped_candidate_copies_ = true;
  }
  if (!has_blobs(chunk)) {
    if (old_chunk != nullptr) store_.replace_chunk(old_chunk, nullptr);
    return old_chunk != nullptr;
  }
  mark_omitted_bytes(chunk);
  chunk.flags = derive_chunk_flags(layout_, chunk, map_);
  account_chunk(layout_, chunk, 1);
  if (old_chunk != nullptr && *old_chunk == chunk) return false;
  store_.replace_chunk(old_chunk, &chunk);
  return true;
}

void LayoutEditor::finish_edit() {
  layout_.layout_version = std::max(layout_.layout_version + 1, minimum_version_);
  RIDGE_ASSERT(get_primary_mirror(layout_).size == layout_.size);
  if (std::exchange(has_dropped_candidate_copies_, false)) release_snapshot(remove_candidate_snapshot());
  update_snapshots();
}

Status LayoutEditor::check_targets(const Layer& layer) const {
  Status status = validate_layer(layer);
  if (!status) return status;
  visit_blobs(layer, [&](const BlobRef& blob) {
    if (map_.find_target(blob.target_id) != nullptr) return;
    status =
        make_error(ErrorCode::kInvalidArgument, "blob {} is on target {}, which map epoch {} does not have",
                   blob.blob_id, blob.target_id, map_.epoch);
  });
  return status;
}

void LayoutEditor::start_sweep(const Sweep& sweep) {
  std::vector<Sweep>& sweeps = layout_.sweeps;
  sweeps.push_back(sweep);
  run_sweep(sweeps.back(), kInlineSweepChunkCount);
  const ByteRange remaining_range = sweeps.back().range;
  if (!remaining_range.empty()) RIDGE_RECORD_BRANCH("sweep deferred");
  // Only the order and the exact range of kZero matter, so the other kinds need one sweep each.
  Sweep& first_of_kind = *std::ranges::find(sweeps, sweep.kind, &Sweep::kind);
  if (remaining_range.empty()) {
    sweeps.pop_back();
  } else if (sweep.kind != Sweep::Kind::kZero && &first_of_kind != &sweeps.back()) {
    first_of_kind.range = {std::min(first_of_kind.range.begin, remaining_range.begin),
                           std::max(first_of_kind.range.end, remaining_range.end)};
    sweeps.pop_back();
  }
}

size_t LayoutEditor::run_sweep(Sweep& sweep, size_t chunk_limit) {
  size_t chunk_count = 0;
  for (; chunk_count < chunk_limit && swept_record_bytes_ < kStepRecordBytes && !sweep.range.empty();
       ++chunk_count) {
    const std::vector<Chunk> chunks =
        layout_.chunk_counts.total == 0
            ? std::vector<Chunk>()
            : store_.scan_chunks(sweep.range.begin / kChunkSize,
                                 divide_rounding_up(sweep.range.end, kChunkSize), 1);
    if (chunks.empty()) {
      sweep.range.begin = sweep.range.end;
      break;
    }
    Chunk chunk = chunks.front();
    swept_record_bytes_ += estimate_record_size(chunk);
    normalize_chunk(layout_, chunk);
    store_chunk(&chunks.front(), std::move(chunk));
    sweep.range.begin = get_chunk_range(chunks.front().index).end;
  }
  return chunk_count;
}

bool LayoutEditor::run_sweeps(size_t chunk_limit) {
  if (layout_.sweeps.empty()) return true;
  while (!layout_.sweeps.empty() && chunk_limit > 0 && swept_record_bytes_ < kStepRecordBytes) {
    chunk_limit -= run_sweep(layout_.sweeps.front(), chunk_limit);
    if (layout_.sweeps.front().range.empty()) layout_.sweeps.erase(layout_.sweeps.begin());
  }
  finish_edit();
  return layout_.sweeps.empty();
}

void LayoutEditor::adopt_copies(const Chunk& source) {
  Chunk chunk;
  const std::optional<Chunk> old_chunk = load_chunk(source.index, chunk);
  if (!old_chunk || chunk.generation != source.generation) return;
  Chunk new_chunk = chunk;
  new_chunk.padded_generation = std::max(chunk.padded_generation, source.padded_generation);
  for (const ChunkCopy& copy : source.copies) {
    const Mirror* mirror = find_mirror(layout_, copy.mirror_id);
    if (mirror == nullptr || mirror->kind != MirrorKind::kData) continue;
    const ChunkCopy* old_copy = find_copy(chunk, copy.mirror_id);
    const bool has_same_contents = old_copy != nullptr && old_copy->generation == copy.generation;
    if (has_same_contents || (copy.generation == chunk.generation && !mirror->is_nosync))
      get_or_add_copy(new_chunk, copy.mirror_id) = copy;
  }
  normalize_chunk(layout_, new_chunk);
  const auto becomes_stale = [&](const Mirror& mirror) {
    return is_current_in_chunk(chunk, mirror) && !is_current_in_chunk(new_chunk, mirror);
  };
  if (std::ranges::any_of(layout_.mirrors, becomes_stale)) return;
  for (const ChunkCopy& copy : new_chunk.copies) {
    Generation& generation = get_mirror(copy.mirror_id).newest_chunk_generation;
    generation = std::max(generation, copy.generation);
  }
  store_chunk(&*old_chunk, std::move(new_chunk));
}

Mirror& LayoutEditor::get_mirror(MirrorId mirror_id) {
  return *std::ranges::find(layout_.mirrors, mirror_id, &Mirror::id);
}

}  // namespace ridge
