// The layouts and the LayoutEditor methods for the destination of a ChunkTransfer.

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/editor.h"
#include "layout/restore.h"

namespace ridge {
namespace {

// Returns the chunk of a split-off file, in which the data mirror has id 1 and its parity id 2.
Chunk make_split_chunk(ChunkIndex index, ChunkCopy copy) {
  copy.mirror_id = MirrorId{1};
  for (Layer& layer : copy.layers) {
    if (layer.parity) layer.parity->mirror_id = MirrorId{2};
  }
  return {.index = index, .generation = copy.generation, .copies = {std::move(copy)}};
}

Status check_staged_contents(const FileLayout& staging_layout, const FileLayout& layout) {
  const bool has_same_mirrors =
      make_staging_layout(staging_layout).mirrors == make_staging_layout(layout).mirrors;
  const ChunkCounts& counts = staging_layout.chunk_counts;
  // Other mirrors may not take the copies and parity that a degraded chunk needs.
  if (counts.lost > 0 || (counts.degraded > 0 && !has_same_mirrors)) {
    return make_error(ErrorCode::kConflict, "{} chunks of the new contents lost blobs during the put",
                      counts.degraded);
  }
  if (layout.sync_mode == SyncMode::kImmediate && (!has_same_mirrors || has_stale_mirror(staging_layout))) {
    return make_error(
        ErrorCode::kConflict,
        "the file has immediate sync, but the new contents lack the copies or parity of layout version {}",
        layout.layout_version);
  }
  return {};
}

}  // namespace

FileLayout make_split_layout(const FileLayout& layout, MirrorId mirror_id) {
  const Mirror& mirror = *find_mirror(layout, mirror_id);
  FileLayout new_layout =
      make_file_layout({.geometry = get_mirror_geometry(layout, mirror_id), .sync_mode = layout.sync_mode});
  new_layout.mirrors.front().generation = new_layout.data_generation = mirror.generation;
  new_layout.mirrors.front().size = new_layout.size = mirror.size;
  if (!RIDGE_IS_BUG_PLANTED("split-forgets-pool")) new_layout.mirrors.front().pool_id = mirror.pool_id;
  new_layout.is_receiving_chunks = true;
  if (is_mirror_current(layout, mirror)) new_layout.failed_save = layout.failed_save;
  return new_layout;
}

FileLayout make_staging_layout(const FileLayout& layout) {
  FileLayout new_layout{
      .layout_version = 1, .next_mirror_id = layout.next_mirror_id, .sync_mode = layout.sync_mode};
  for (const Mirror& mirror : layout.mirrors) {
    new_layout.mirrors.push_back({.id = mirror.id,
                                  .kind = mirror.kind,
                                  .is_preferred = mirror.id == get_primary_mirror(layout).id,
                                  .is_nosync = mirror.is_nosync,
                                  .source_mirror_id = mirror.source_mirror_id,
                                  .geometry = mirror.geometry,
                                  .pool_id = mirror.pool_id});
  }
  return new_layout;
}

Status LayoutEditor::begin_replacement(const FileLayout& staging_layout) {
  RIDGE_TRY(check_staged_contents(staging_layout, layout_));
  RIDGE_TRY(check_sweep_limit());
  zero_range({0, kMaxFileSize}, staging_layout.size);
  record_changed_range({0, staging_layout.size});
  layout_.truncation_generation = layout_.data_generation;
  layout_.data_generation += kMaxRestoredGenerationCount;
  for (Mirror& mirror : layout_.mirrors) {
    if (mirror.generation == layout_.truncation_generation) mirror.generation = layout_.data_generation;
  }
  layout_.is_receiving_chunks = true;
  record_replacement();
  finish_edit();
  return {};
}

void LayoutEditor::receive_replacement_chunk(const Chunk& source) {
  if (get_current_copy(source).layers.empty()) return;
  std::vector<ChunkCopy> copies = source.copies;
  std::erase_if(copies, [&](const ChunkCopy& copy) { return copy.generation != source.generation; });
  // The mirrors may have changed since make_staging_layout().
  const MirrorId primary_id = get_primary_mirror(layout_).id;
  if (std::ranges::count(copies, primary_id, &ChunkCopy::mirror_id) == 0)
    copies.front().mirror_id = primary_id;
  std::erase_if(copies, [&](const ChunkCopy& copy) {
    const Mirror* mirror = find_mirror(layout_, copy.mirror_id);
    return mirror == nullptr || mirror->kind != MirrorKind::kData || mirror->is_nosync;
  });
  for (ChunkCopy& copy : copies) {
    for (Layer& layer : copy.layers) assign_parity_mirror(copy.mirror_id, layer);
    get_mirror(copy.mirror_id).newest_chunk_generation = layout_.data_generation;
  }
  const Generation first_generation = layout_.truncation_generation + 1;
  Chunk chunk{.index = source.index, .generation = first_generation, .created_generation = first_generation};
  const std::optional<Chunk> old_chunk = load_chunk(source.index, chunk);
  begin_chunk_change(layout_, chunk, first_generation);
  chunk.padded_generation = std::max(chunk.padded_generation, source.padded_generation);
  replace_copies(chunk, std::move(copies), first_generation);
  store_chunk(old_chunk ? &*old_chunk : nullptr, std::move(chunk));
}

void LayoutEditor::receive_chunks(const ChunkTransfer& transfer, std::vector<Chunk> source_chunks,
                                  bool is_last) {
  for (Chunk& source : source_chunks) {
    normalize_chunk(transfer.source_layout, source);
    if (transfer.split_mirror_id == MirrorId{}) {
      receive_replacement_chunk(source);
    } else if (!store_.load_chunk(source.index)) {  // The replay of a change log can release a copy twice.
      store_chunk(nullptr, make_split_chunk(source.index, *find_copy(source, transfer.split_mirror_id)));
    }
  }
  if (is_last) {
    layout_.is_receiving_chunks = false;
    advance_current_mirrors({});
  }
  finish_edit();
}

}  // namespace ridge
