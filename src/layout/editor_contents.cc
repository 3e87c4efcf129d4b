// The LayoutEditor methods that change a file's contents.

#include <algorithm>

#include "base/assertion.h"
#include "base/simulation_hooks.h"
#include "layout/editor.h"
#include "layout/placement.h"

namespace ridge {
namespace {

constexpr size_t kMaxSweepCount = 64;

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

// One generation adds at most one layer to a chunk, so that a copy with that generation has all of it.
Status shift_appended_chunks(std::span<ChunkWrite> writes, uint64_t assumed_size, uint64_t size) {
  for (ChunkWrite& write : writes) RIDGE_TRY(shift_append(write, assumed_size, size));
  if (std::ranges::adjacent_find(writes, {}, &ChunkWrite::index) == writes.end() ||
      RIDGE_IS_BUG_PLANTED("append-pieces-share-a-chunk"))
    return {};
  return make_error(ErrorCode::kConflict, "an append cut for size {} has two pieces in one chunk at size {}",
                    assumed_size, size);
}

// Calls visitor(mirror, layer) for the extra layers of `write`, which may be const. Returns false if a data
// mirror without nosync has none.
template <typename Layout, typename Write, typename Visitor>
bool visit_extra_layers(Layout& layout, Write& write, Visitor visitor) {
  const MirrorId primary_id = get_primary_mirror(layout).id;
  auto layer = write.extra_layers.begin();
  for (auto& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync || mirror.id == primary_id) continue;
    if (layer == write.extra_layers.end()) return false;
    visitor(mirror, *layer++);
  }
  return true;
}

}  // namespace

Status LayoutEditor::check_layers(const ChunkWrite& write) const {
  RIDGE_TRY(check_targets(write.layer));
  for (const Layer& extra_layer : write.extra_layers) {
    RIDGE_TRY(check_targets(extra_layer));
    if (extra_layer.ranges != write.layer.ranges) {
      return make_error(ErrorCode::kInvalidArgument, "the copies of chunk {} have different ranges",
                        write.index);
    }
  }
  return {};
}

Status LayoutEditor::check_write(const FileWrite& write) const {
  RIDGE_TRY(check_file_size(std::max(write.minimum_size, write.assumed_append_offset.value_or(0))));
  ChunkIndex next_index = 0;
  for (const ChunkWrite& chunk_write : write.chunks) {
    if (chunk_write.index >= kMaxFileSize / kChunkSize) return check_file_size(kMaxFileSize + 1);
    if (std::exchange(next_index, chunk_write.index + 1) > chunk_write.index) {
      return make_error(ErrorCode::kInvalidArgument, "chunk {} of a write is out of order",
                        chunk_write.index);
    }
    RIDGE_TRY(check_layers(chunk_write));
    if (layout_.sync_mode == SyncMode::kImmediate && !has_full_redundancy(chunk_write)) {
      RIDGE_RECORD_BRANCH("immediate write without redundancy refused");
      return make_error(ErrorCode::kConflict,
                        "the file has immediate sync, but chunk {} lacks the copies, parity or placement of "
                        "layout version {}",
                        chunk_write.index, layout_.layout_version);
    }
    if (chunk_write.is_first_copy_degraded && discards_redundancy(chunk_write)) {
      return make_error(ErrorCode::kConflict,
                        "chunk {} depends on copies or parity for which layout version {} has no mirror",
                        chunk_write.index, layout_.layout_version);
    }
  }
  return write.should_truncate ? check_sweep_limit() : Status();
}

Status LayoutEditor::check_sweep_limit() const {
  if (layout_.sweeps.size() < kMaxSweepCount) return {};
  return make_error(ErrorCode::kBusy, "{} earlier truncations are still being applied",
                    layout_.sweeps.size());
}

// True if the write has all copies and parity, placed by the rule. The writer may have used an older layout.
bool LayoutEditor::has_full_redundancy(const ChunkWrite& write) const {
  Chunk chunk;
  bool has_all_parity = true;
  const auto add_copy = [&](const Mirror& mirror, Layer layer) {
    assign_parity_mirror(mirror.id, layer);
    const Mirror* parity_mirror = find_parity_mirror(layout_, mirror.id);
    has_all_parity &= layer.parity || parity_mirror == nullptr || parity_mirror->is_nosync;
    layer.generation = chunk.generation;
    get_or_add_copy(chunk, mirror.id).layers.push_back(std::move(layer));
  };
  add_copy(get_primary_mirror(layout_), write.layer);
  return visit_extra_layers(layout_, write, add_copy) && has_all_parity &&
         find_misplaced_blobs(chunk, {}, map_).empty();
}

// True if the write has a copy or parity that no mirror takes.
bool LayoutEditor::discards_redundancy(const ChunkWrite& write) const {
  size_t complete_layer_count = 0;
  const auto count_layer = [&](const Mirror& mirror, Layer layer) {
    const bool has_parity = layer.parity.has_value();
    assign_parity_mirror(mirror.id, layer);
    complete_layer_count += layer.parity.has_value() == has_parity;
  };
  count_layer(get_primary_mirror(layout_), write.layer);
  visit_extra_layers(layout_, write, count_layer);
  return complete_layer_count < 1 + write.extra_layers.size();
}

// With SyncMode::kImmediate, the caller applies its change to all in-sync mirrors.
void LayoutEditor::begin_generation(uint64_t new_size, SyncMode sync_mode) {
  if (sync_mode == SyncMode::kDelayed || layout_.truncating_session_id != SessionId{}) take_snapshot();
  const MirrorId primary_id = get_primary_mirror(layout_).id;
  for (Mirror& mirror : layout_.mirrors) {
    const bool takes_change = sync_mode == SyncMode::kImmediate
                                  ? get_mirror_state(layout_, mirror) == MirrorState::kInSync
                                  : mirror.id == primary_id;
    if (!takes_change) continue;
    mirror.generation = get_next_generation();
    mirror.size = new_size;
  }
  if (layout_.data_generation < minimum_version_)
    record_discarded_generations({layout_.data_generation, minimum_version_});
  layout_.data_generation = get_next_generation();
  if (new_size < layout_.size) layout_.truncation_generation = layout_.data_generation;
  layout_.size = new_size;
}

void LayoutEditor::zero_range(ByteRange range, uint64_t new_size) {
  range = intersect_range(range, {0, layout_.size});
  begin_generation(new_size, layout_.sync_mode);
  record_changed_range(range);
  Sweep sweep{Sweep::Kind::kZero, range, layout_.data_generation, get_primary_mirror(layout_).id};
  for (const Mirror& mirror : layout_.mirrors) {
    if (mirror.kind == MirrorKind::kData && mirror.generation == sweep.generation &&
        mirror.id != sweep.mirror_id)
      sweep.other_mirror_ids.push_back(mirror.id);
  }
  start_sweep(sweep);
}

// Drops parity that a writer computed for another geometry.
void LayoutEditor::assign_parity_mirror(MirrorId mirror_id, Layer& layer) const {
  const Mirror* parity_mirror = find_parity_mirror(layout_, mirror_id);
  if (layer.parity && parity_mirror != nullptr && !parity_mirror->is_nosync &&
      layer.parity->units.size() == parity_mirror->geometry.parity_unit_count &&
      layer.units.size() == get_unit_count(count_bytes(layer.ranges), parity_mirror->geometry)) {
    layer.parity->mirror_id = parity_mirror->id;
  } else {
    layer.parity.reset();
  }
}

void LayoutEditor::attach_layer(Chunk& chunk, MirrorId mirror_id, Layer layer) {
  assign_parity_mirror(mirror_id, layer);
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
  const Generation old_generation = chunk.generation;
  begin_chunk_change(layout_, chunk, generation);
  record_changed_range(get_chunk_range(write.index));
  attach_layer(chunk, primary_id, std::move(write.layer));

  const bool replaces_chunk = is_copy_folded(*find_copy(chunk, primary_id));
  visit_extra_layers(layout_, write, [&](Mirror& mirror, Layer& layer) {
    if (replaces_chunk) {
      get_or_add_copy(chunk, mirror.id) = {.mirror_id = mirror.id};
    } else {
      const ChunkCopy* copy = find_copy(chunk, mirror.id);
      if (copy == nullptr ||
          (copy->generation != old_generation && !RIDGE_IS_BUG_PLANTED("patch-on-stale-copy")))
        return;
      RIDGE_RECORD_BRANCH("patch committed with its copy");
    }
    attach_layer(chunk, mirror.id, std::move(layer));
    mirror.newest_chunk_generation = generation;
  });
  store_chunk(old_chunk ? &*old_chunk : nullptr, std::move(chunk));
}

void LayoutEditor::finish_content_change() {
  if (layout_.sync_mode == SyncMode::kImmediate) advance_current_mirrors({});
  finish_edit();
}

void LayoutEditor::set_failed_save(FailedSave failed_save) {
  if (std::exchange(layout_.failed_save, failed_save) != failed_save) finish_edit();
}

void LayoutEditor::record_replacement() {
  flag_snapshots(layout_.failed_save, layout_.replacement_generation, layout_.data_generation);
  layout_.replacement_generation = layout_.data_generation;
  set_failed_save(FailedSave::kNone);
}

Status LayoutEditor::apply_write(FileWrite write, const std::function<Status(uint64_t)>& check_size) {
  RIDGE_TRY(check_write(write));
  const uint64_t initial_size = write.should_truncate ? 0 : layout_.size;
  uint64_t new_size = std::max(initial_size, write.minimum_size);
  if (write.assumed_append_offset)
    RIDGE_TRY(shift_appended_chunks(write.chunks, *write.assumed_append_offset, initial_size));
  for (const ChunkWrite& chunk_write : write.chunks)
    new_size = std::max(new_size, get_write_end(chunk_write));
  RIDGE_TRY(check_file_size(new_size));
  if (check_size) RIDGE_TRY(check_size(new_size));

  SyncMode sync_mode = layout_.sync_mode;
  // A write that keeps a protected file protected needs no snapshot.
  if (sync_mode == SyncMode::kDelayed && layout_.chunk_counts.total > 0 && !write.chunks.empty() &&
      is_file_synchronized(layout_) && std::ranges::all_of(write.chunks, [&](const ChunkWrite& chunk_write) {
        return (chunk_write.layer.parity || !chunk_write.extra_layers.empty()) &&
               has_full_redundancy(chunk_write);
      })) {
    sync_mode = SyncMode::kImmediate;
  }
  if (RIDGE_IS_BUG_PLANTED("immediate-patch-with-one-copy") && initial_size > 0) {
    sync_mode = SyncMode::kDelayed;
    for (ChunkWrite& chunk_write : write.chunks) chunk_write.extra_layers.clear();
  }
  const Generation old_generation = layout_.data_generation;
  // The truncation has its own generation, so that its sweep can tell the new chunks from the old ones.
  if (initial_size != layout_.size) zero_range({0, kMaxFileSize}, 0);
  if (!write.chunks.empty() || new_size != layout_.size) begin_generation(new_size, sync_mode);
  const bool carries_redundancy = std::ranges::any_of(write.chunks, [](const ChunkWrite& chunk_write) {
    return chunk_write.layer.parity || !chunk_write.extra_layers.empty();
  });
  for (ChunkWrite& chunk_write : write.chunks) write_chunk(std::move(chunk_write));
  if (carries_redundancy) advance_current_mirrors({});
  if (layout_.data_generation != old_generation) finish_content_change();
  if (write.should_truncate) record_replacement();
  return {};
}

Status LayoutEditor::truncate(uint64_t size) {
  RIDGE_TRY(check_file_size(size));
  RIDGE_TRY(check_sweep_limit());
  if (size != layout_.size) {
    zero_range({size, kMaxFileSize}, size);
    finish_content_change();
  }
  if (size <= kMaxReplacingTruncationSize) record_replacement();
  return {};
}

Status LayoutEditor::punch_hole(ByteRange range) {
  RIDGE_TRY(check_sweep_limit());
  if (intersect_range(range, {0, layout_.size}).empty()) return {};
  zero_range(range, layout_.size);
  finish_content_change();
  return {};
}

}  // namespace ridge
