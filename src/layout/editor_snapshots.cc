// The LayoutEditor methods that take, advance, release and restore the snapshots of a file.

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/editor.h"
#include "layout/health.h"
#include "layout/restore.h"

namespace ridge {
namespace {

constexpr size_t kMaxChangedRangeCount = 16;
constexpr size_t kMaxRecordedRestoreCount = 8;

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
             !has_content_sweep(layout_) && !has_sweep(layout_, Sweep::Kind::kRecheck)) {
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

void LayoutEditor::flag_snapshots(FailedSave failed_save, Generation begin_generation,
                                  Generation end_generation) {
  bool is_changed = false;
  for (auto* snapshot : {&layout_.retained_snapshot, &layout_.candidate_snapshot}) {
    if (!*snapshot || (*snapshot)->generation < begin_generation || (*snapshot)->generation >= end_generation)
      continue;
    is_changed |= (*snapshot)->failed_save < failed_save;
    (*snapshot)->failed_save = std::max((*snapshot)->failed_save, failed_save);
  }
  if (is_changed) finish_edit();
}

void LayoutEditor::set_truncating_session(SessionId session_id) {
  if (std::exchange(layout_.truncating_session_id, session_id) != session_id) finish_edit();
}

void LayoutEditor::record_discarded_generations(DiscardedGenerations generations) {
  std::vector<DiscardedGenerations>& discarded = layout_.discarded_generations;
  discarded.push_back(generations);
  if (discarded.size() <= kMaxRecordedRestoreCount) return;
  discarded[1].snapshot_generation =
      std::min(discarded[0].snapshot_generation, discarded[1].snapshot_generation);
  discarded.erase(discarded.begin());
}

Status LayoutEditor::restore_retained_snapshot(bool are_chunks_checked, bool is_dry_run) {
  RIDGE_ASSIGN(const std::vector<MirrorId> mirror_ids, list_restored_mirrors(layout_));
  const RetainedSnapshot snapshot = *layout_.retained_snapshot;
  const Generation first_generation = get_next_generation();
  Generation generation = first_generation + (are_chunks_checked ? kMaxRestoredGenerationCount : 0);
  if (!are_chunks_checked) {
    for (Chunk& chunk : store_.scan_chunks(0, kMaxFileSize / kChunkSize, SIZE_MAX)) {
      normalize_chunk(layout_, chunk);
      RIDGE_TRY(check_retained_chunk(snapshot.generation, mirror_ids, chunk, map_));
      if (chunk.generation > snapshot.generation)
        generation =
            std::max(generation, restore_chunk(std::move(chunk), mirror_ids, first_generation).generation);
    }
  }
  if (is_dry_run) return {};

  record_discarded_generations({snapshot.generation, generation});
  layout_.data_generation = generation;
  layout_.size = snapshot.size;
  layout_.failed_save = std::max(layout_.failed_save, snapshot.failed_save);
  layout_.retained_snapshot->failed_save = FailedSave::kNone;  // A dismissal now applies to these contents.
  layout_.truncating_session_id = {};
  // The candidate is newer than the retained snapshot, so the sweeps visit all of its copies.
  remove_candidate_snapshot();
  for (const ByteRange range : snapshot.changed_ranges) {
    start_sweep({Sweep::Kind::kRestore,
                 range,
                 first_generation,
                 mirror_ids.front(),
                 {mirror_ids.begin() + 1, mirror_ids.end()}});
  }
  // Mirrors that are not restored still need these zeros in the chunks that the sweep has not visited.
  if (!has_sweep(layout_, Sweep::Kind::kRestore)) {
    std::erase_if(layout_.sweeps, [&](const Sweep& sweep) {
      return sweep.kind == Sweep::Kind::kZero && sweep.generation > snapshot.generation;
    });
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
