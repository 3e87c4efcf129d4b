// The LayoutEditor methods that change a file's contents.

#include <algorithm>

#include "base/assertion.h"
#include "layout/editor.h"
#include "layout/health.h"

namespace ridge {
namespace {

constexpr size_t kMaxSweepCount = 64;
constexpr size_t kMaxChangedRangeCount = 16;

Status check_file_size(uint64_t size) {
  if (size <= kMaxFileSize) return {};
  return make_error(ErrorCode::kTooLarge, "file size {} is above the limit of {} bytes", size, kMaxFileSize);
}

uint64_t get_write_end(const ChunkWrite& write) {
  return get_chunk_range(write.index).begin + write.layer.ranges.back().end;
}

// Moves a write that was cut for a file of `assumed_size` bytes to the end of one of `size` bytes.
Status shift_append(ChunkWrite& write, uint64_t assumed_size, uint64_t size) {
  const uint64_t old_chunk_begin = get_chunk_range(write.index).begin;
  if (old_chunk_begin + write.layer.ranges.front().begin < assumed_size) {
    return make_error(ErrorCode::kInvalidArgument, "an append writes below its offset {}", assumed_size);
  }
  const auto shift_offset = [&](uint64_t offset) { return old_chunk_begin + offset - assumed_size + size; };
  write.index = shift_offset(write.layer.ranges.front().begin) / kChunkSize;
  const ByteRange chunk_range = get_chunk_range(write.index);
  if (shift_offset(write.layer.ranges.back().end) > chunk_range.end) {
    return make_error(ErrorCode::kConflict, "an append cut for size {} crosses a chunk boundary at size {}",
                      assumed_size, size);
  }
  for (ByteRange& range : write.layer.ranges) {
    range = {shift_offset(range.begin) - chunk_range.begin, shift_offset(range.end) - chunk_range.begin};
  }
  for (Layer& extra_layer : write.extra_layers) extra_layer.ranges = write.layer.ranges;
  return {};
}

ChunkCopy& get_or_add_copy(Chunk& chunk, MirrorId mirror_id) {
  ChunkCopy* copy = find_copy(chunk, mirror_id);
  return copy != nullptr ? *copy : chunk.copies.emplace_back(ChunkCopy{.mirror_id = mirror_id});
}

// Returns `chunk` with the retained copies of `mirror_ids` as its current contents.
Chunk restore_chunk(Chunk chunk, std::span<const MirrorId> mirror_ids, Generation generation) {
  chunk.generation = generation;
  for (const MirrorId mirror_id : mirror_ids) {
    const auto retained_copy = std::ranges::find(chunk.retained_copies, mirror_id, &ChunkCopy::mirror_id);
    ChunkCopy& copy = get_or_add_copy(chunk, mirror_id);
    copy = retained_copy == chunk.retained_copies.end() ? ChunkCopy{.mirror_id = mirror_id} : *retained_copy;
    // With a new generation, no copy of the discarded contents counts as a source of these bytes.
    copy.generation = generation;
    for (Layer& layer : copy.layers) layer.generation = generation;
  }
  return chunk;
}

}  // namespace

Status LayoutEditor::check_write(const FileWrite& write) const {
  RIDGE_TRY(check_file_size(std::max(write.minimum_size, write.assumed_append_offset.value_or(0))));
  ChunkIndex next_index = 0;
  for (const ChunkWrite& chunk_write : write.chunks) {
    if (chunk_write.index >= kMaxFileSize / kChunkSize) return check_file_size(kMaxFileSize + 1);
    if (std::exchange(next_index, chunk_write.index + 1) > chunk_write.index) {
      return make_error(ErrorCode::kInvalidArgument, "chunk {} of a write is out of order",
                        chunk_write.index);
    }
    RIDGE_TRY(check_targets(chunk_write.layer));
    for (const Layer& extra_layer : chunk_write.extra_layers) {
      RIDGE_TRY(check_targets(extra_layer));
      if (extra_layer.ranges != chunk_write.layer.ranges) {
        return make_error(ErrorCode::kInvalidArgument, "the copies of chunk {} have different ranges",
                          chunk_write.index);
      }
    }
  }
  return write.should_truncate ? check_sweep_limit() : Status();
}

Status LayoutEditor::check_sweep_limit() const {
  if (layout_.sweeps.size() < kMaxSweepCount) return {};
  return make_error(ErrorCode::kBusy, "{} earlier truncations are still being applied",
                    layout_.sweeps.size());
}

void LayoutEditor::begin_generation(uint64_t new_size) {
  if (!layout_.retained_snapshot && layout_.chunk_counts.total > 0 && layout_.chunk_counts.lost == 0 &&
      get_nominal_fault_tolerance(layout_) > 0) {
    RetainedSnapshot& snapshot = layout_.retained_snapshot.emplace();
    snapshot = {.generation = layout_.data_generation, .size = layout_.size};
    for (const Mirror& mirror : layout_.mirrors) {
      if (mirror.kind == MirrorKind::kData && is_mirror_current(layout_, mirror))
        snapshot.mirror_ids.push_back(mirror.id);
    }
  }
  Mirror& primary = get_mirror(get_primary_mirror(layout_).id);
  primary.generation = ++layout_.data_generation;
  primary.size = layout_.size = new_size;
}

void LayoutEditor::record_changed_range(ByteRange range) {
  if (!layout_.retained_snapshot || range.empty()) return;
  RangeList& ranges = layout_.retained_snapshot->changed_ranges;
  ranges = unite_ranges(ranges, {{round_down(range.begin, kChunkSize), round_up(range.end, kChunkSize)}});
  for (uint64_t gap_size = 2 * kChunkSize; ranges.size() > kMaxChangedRangeCount; gap_size *= 2) {
    ranges = fill_gaps(ranges, gap_size);
  }
}

void LayoutEditor::zero_range(ByteRange range, uint64_t new_size) {
  range = intersect_range(range, {0, layout_.size});
  begin_generation(new_size);
  record_changed_range(range);
  start_sweep({Sweep::Kind::kZero, range, layout_.data_generation, get_primary_mirror(layout_).id});
}

void LayoutEditor::attach_layer(Chunk& chunk, MirrorId mirror_id, Layer layer) {
  const Mirror* parity_mirror = find_parity_mirror(layout_, mirror_id);
  if (layer.parity && parity_mirror != nullptr && !parity_mirror->is_nosync &&
      layer.parity->units.size() == parity_mirror->geometry.parity_unit_count &&
      layer.units.size() == get_unit_count(count_bytes(layer.ranges), parity_mirror->geometry)) {
    layer.parity->mirror_id = parity_mirror->id;
  } else {
    layer.parity.reset();
  }
  ChunkCopy& copy = get_or_add_copy(chunk, mirror_id);
  const bool is_overwrite = !intersect_ranges(copy.data_ranges, layer.ranges).empty();
  copy.generation = layer.generation = chunk.generation;
  copy.data_ranges = unite_ranges(copy.data_ranges, layer.ranges);
  copy.layers.push_back(std::move(layer));
  if (is_overwrite) prune_layers(copy);
}

void LayoutEditor::write_chunk(ChunkWrite write) {
  const Generation generation = layout_.data_generation;
  const MirrorId primary_id = get_primary_mirror(layout_).id;
  Chunk chunk{.index = write.index, .generation = generation, .created_generation = generation};
  const std::optional<Chunk> old_chunk = load_chunk(write.index, chunk);
  begin_chunk_change(layout_, chunk, generation);
  record_changed_range(get_chunk_range(write.index));
  attach_layer(chunk, primary_id, std::move(write.layer));

  if (is_copy_folded(*find_copy(chunk, primary_id))) {
    auto extra_layer = write.extra_layers.begin();
    for (Mirror& mirror : layout_.mirrors) {
      if (extra_layer == write.extra_layers.end()) break;
      if (mirror.kind != MirrorKind::kData || mirror.is_nosync || mirror.id == primary_id) continue;
      get_or_add_copy(chunk, mirror.id) = {.mirror_id = mirror.id};
      attach_layer(chunk, mirror.id, std::move(*extra_layer++));
      mirror.newest_chunk_generation = generation;
    }
  }
  store_chunk(old_chunk ? &*old_chunk : nullptr, std::move(chunk));
}

void LayoutEditor::finish_content_change() {
  if (layout_.sync_mode == SyncMode::kImmediate) advance_current_mirrors({});
  finish_edit();
}

Status LayoutEditor::apply_write(FileWrite write) {
  RIDGE_TRY(check_write(write));
  const uint64_t initial_size = write.should_truncate ? 0 : layout_.size;
  uint64_t new_size = std::max(initial_size, write.minimum_size);
  for (ChunkWrite& chunk_write : write.chunks) {
    if (write.assumed_append_offset)
      RIDGE_TRY(shift_append(chunk_write, *write.assumed_append_offset, initial_size));
    new_size = std::max(new_size, get_write_end(chunk_write));
  }
  RIDGE_TRY(check_file_size(new_size));

  const Generation old_generation = layout_.data_generation;
  // The truncation has its own generation, so that its sweep can tell the new chunks from the old ones.
  if (initial_size != layout_.size) zero_range({0, kMaxFileSize}, 0);
  if (!write.chunks.empty() || new_size != layout_.size) begin_generation(new_size);
  const bool carries_redundancy = std::ranges::any_of(write.chunks, [](const ChunkWrite& chunk_write) {
    return chunk_write.layer.parity || !chunk_write.extra_layers.empty();
  });
  for (ChunkWrite& chunk_write : write.chunks) write_chunk(std::move(chunk_write));
  if (carries_redundancy) advance_current_mirrors({});
  if (layout_.data_generation != old_generation) finish_content_change();
  return {};
}

Status LayoutEditor::truncate(uint64_t size) {
  RIDGE_TRY(check_file_size(size));
  RIDGE_TRY(check_sweep_limit());
  if (size == layout_.size) return {};
  zero_range({size, kMaxFileSize}, size);
  finish_content_change();
  return {};
}

Status LayoutEditor::punch_hole(ByteRange range) {
  RIDGE_TRY(check_sweep_limit());
  if (intersect_range(range, {0, layout_.size}).empty()) return {};
  zero_range(range, layout_.size);
  finish_content_change();
  return {};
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

  const Generation generation = layout_.data_generation + 1;
  std::vector<std::pair<Chunk, Chunk>> changes;
  uint64_t changed_lost_count = 0;
  for (const ByteRange range : snapshot.changed_ranges) {
    for (Chunk& old_chunk : store_.scan_chunks(range.begin / kChunkSize, range.end / kChunkSize,
                                               kMaxAtomicChunkCount + 1 - changes.size())) {
      Chunk chunk = old_chunk;
      normalize_chunk(layout_, chunk);
      changed_lost_count += old_chunk.flags.is_lost;
      if (chunk.generation > snapshot.generation)
        chunk = restore_chunk(std::move(chunk), mirror_ids, generation);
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
  std::erase_if(layout_.sweeps, [](const Sweep& sweep) { return sweep.kind == Sweep::Kind::kZero; });
  for (auto& [old_chunk, chunk] : changes) store_chunk(&old_chunk, std::move(chunk));
  for (const MirrorId mirror_id : mirror_ids) {
    get_mirror(mirror_id).generation = generation;
    get_mirror(mirror_id).size = snapshot.size;
  }
  advance_current_mirrors({});
  finish_edit();
  return {};
}

}  // namespace ridge
