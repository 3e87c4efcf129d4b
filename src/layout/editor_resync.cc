// The LayoutEditor methods that commit the work of resync and repair.

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/editor.h"
#include "layout/health.h"
#include "layout/layer_ranges.h"
#include "layout/omitted_bytes.h"

namespace ridge {
namespace {

void set_missing_flags(Chunk& chunk, std::span<const BlobId> blob_ids, bool is_missing) {
  if (blob_ids.empty()) return;
  visit_blobs(chunk, [&](BlobRef& blob) {
    if (std::ranges::count(blob_ids, blob.blob_id) > 0) blob.is_missing = is_missing;
  });
}

// Attaches parity only to the exact units that it was computed from, wherever repair has moved them.
bool attach_parity(ChunkCopy* copy, Layer source) {
  if (copy == nullptr || !source.parity) return false;
  if (RIDGE_IS_BUG_PLANTED("no-parity-identity-check") && !copy->layers.empty()) {
    copy->layers.back().parity = source.parity;
    return true;
  }
  for (Layer& layer : copy->layers) {
    if (!layer.parity && layer.generation == source.generation && layer.ranges == source.ranges &&
        std::ranges::equal(layer.units, source.units, {}, &BlobRef::checksum, &BlobRef::checksum)) {
      layer.parity = std::move(source.parity);
      if (&layer != &copy->layers.back()) RIDGE_RECORD_BRANCH("parity added below a newer layer");
      return true;
    }
  }
  RIDGE_RECORD_BRANCH("parity of older contents rejected");
  return false;
}

// Adds `layer`, the new layer of `result`, above the layers of `copy` up to its generation and below the
// newer ones. A layer states what its ranges held at its generation, so that is right whatever the other
// layers are. `is_parity_in_scope` is true if the resync also updates the parity mirror of `copy`.
bool insert_layer(ChunkCopy& copy, const ResyncResult& result, std::optional<Layer> layer,
                  bool is_parity_in_scope) {
  const Generation generation = result.chunk_generation;
  const auto first_newer = std::ranges::upper_bound(copy.layers, generation, {}, &Layer::generation);
  if (copy.generation >= generation) {
    if (first_newer == copy.layers.begin()) return false;
    // A late result must not remove the parity that an earlier one added.
    const Layer& replaced_layer = *std::prev(first_newer);
    // plan_copies() drops incomplete parity that is out of scope, so a new plan would have the same result.
    const bool may_drop_incomplete_parity = !is_parity_in_scope && copy.generation == generation;
    const bool has_parity =
        has_complete_parity(copy) ||
        (replaced_layer.generation == generation && replaced_layer.parity && !may_drop_incomplete_parity);
    if (layer && !layer->parity && has_parity) return false;
    if (result.patch) RIDGE_RECORD_BRANCH("patches merged");
  } else if (result.patch) {
    if (copy.generation < result.patch->base_generation) return false;
    RIDGE_RECORD_BRANCH("stale copy patched");
  }

  const RangeList new_ranges = layer ? layer->ranges : RangeList();
  const RangeList valid_ranges = unite_ranges(result.patch ? result.patch->data_ranges : new_ranges,
                                              get_ranges_changed_since(copy, generation));
  if (!result.patch || !RIDGE_IS_BUG_PLANTED("patch-keeps-zeroed-bytes"))
    copy.data_ranges = intersect_ranges(copy.data_ranges, valid_ranges);
  if (copy.generation <= generation) copy.data_ranges = unite_ranges(copy.data_ranges, new_ranges);
  copy.generation = std::max(copy.generation, generation);
  if (layer) copy.layers.insert(first_newer, std::move(*layer));
  prune_layers(copy);
  return true;
}

bool apply_copy_result(Chunk& chunk, const ResyncResult& result, CopyResult copy, bool is_parity_in_scope) {
  if (!copy.has_new_data)
    return copy.layer && attach_parity(find_copy(chunk, copy.mirror_id), std::move(*copy.layer));
  if (result.patch && find_copy(chunk, copy.mirror_id) == nullptr) return false;
  return insert_layer(get_or_add_copy(chunk, copy.mirror_id), result, std::move(copy.layer),
                      is_parity_in_scope);
}

bool apply_to_candidate(Chunk& chunk, const ResyncResult& result, const CopyResult& copy,
                        bool is_parity_in_scope) {
  if (chunk.candidate_copies.empty()) return false;
  Chunk candidate = get_candidate_version(chunk);
  if (result.chunk_generation > candidate.generation ||
      !apply_copy_result(candidate, result, copy, is_parity_in_scope))
    return false;
  chunk.candidate_copies = std::move(candidate.copies);
  return true;
}

// False if `result` can only add blobs to the chunk.
bool replaces_blobs(const Chunk& chunk, const ResyncResult& result) {
  return !result.replacements.empty() || std::ranges::any_of(result.copies, [&](const CopyResult& copy) {
    const ChunkCopy* old_copy = find_copy(chunk, copy.mirror_id);
    return copy.has_new_data && old_copy != nullptr && !old_copy->layers.empty();
  });
}

}  // namespace

// Follows a result that brought one chunk of the mirror to `generation`.
void LayoutEditor::record_mirror_progress(const FileLayout& snapshot, MirrorId mirror_id,
                                          Generation generation) {
  Mirror& mirror = get_mirror(mirror_id);
  mirror.newest_chunk_generation = std::max(mirror.newest_chunk_generation, generation);
  // If this was the mirror's only stale chunk, it now holds the snapshot in full, even if the file moved on.
  // The present generation is left to advance_current_mirrors().
  const Mirror* snapshot_mirror = find_mirror(snapshot, mirror.id);
  if (snapshot_mirror != nullptr && snapshot_mirror->current_chunk_count + 1 == snapshot.chunk_counts.total &&
      snapshot.sweeps.empty() && !snapshot.is_receiving_chunks &&
      snapshot.data_generation < layout_.data_generation &&
      snapshot.data_generation >= std::max(mirror.generation, mirror.newest_chunk_generation)) {
    mirror.generation = snapshot.data_generation;
    mirror.size = snapshot.size;
  }
}

Result<bool> LayoutEditor::apply_resync(const FileLayout& snapshot, const ResyncScope& scope,
                                        ResyncResult result,
                                        const std::function<bool()>& must_keep_tolerance) {
  for (const CopyResult& copy : result.copies) {
    if (!copy.layer) continue;
    RIDGE_TRY(check_targets(*copy.layer));
    // A layer that only gets parity may be older than its chunk.
    if (copy.has_new_data && copy.layer->generation != result.chunk_generation) {
      return make_error(ErrorCode::kInvalidArgument, "a resync of generation {} has a layer of generation {}",
                        result.chunk_generation, copy.layer->generation);
    }
  }
  Chunk chunk;
  const std::optional<Chunk> old_chunk = load_chunk(result.chunk_index, chunk);
  if (!old_chunk) return false;

  set_missing_flags(chunk, result.missing_blob_ids, true);
  if (result.chunk_generation < chunk.generation) RIDGE_RECORD_BRANCH("resync result overtaken by a write");
  const uint32_t old_tolerance =
      must_keep_tolerance && replaces_blobs(chunk, result) ? get_fault_tolerance(chunk, map_) : 0;
  absl::InlinedVector<MirrorId, 4> updated_mirror_ids;
  bool is_accepted = false;
  for (const BlobReplacement& replacement : result.replacements) {
    visit_blobs(chunk, [&](BlobRef& blob) {
      if (blob.blob_id != replacement.old_blob_id || blob.checksum != replacement.new_blob.checksum) return;
      blob = replacement.new_blob;
      RIDGE_RECORD_BRANCH("blob repaired or moved");
      is_accepted = true;
    });
  }
  // A result from before this record was created describes contents that were erased since.
  const bool is_applicable =
      chunk.created_generation <= result.chunk_generation && result.chunk_generation <= chunk.generation;
  for (CopyResult& copy : result.copies) {
    const Mirror* mirror = find_mirror(layout_, copy.mirror_id);
    if (!is_applicable || mirror == nullptr || mirror->kind != MirrorKind::kData) continue;
    const ChunkCopy* held_copy = find_copy(chunk, copy.mirror_id);
    const bool changes_contents = held_copy == nullptr || held_copy->generation < result.chunk_generation;
    if (changes_contents && !is_mirror_in_scope(layout_, *mirror, scope)) continue;
    const Mirror* parity_mirror = find_parity_mirror(layout_, copy.mirror_id);
    if (copy.layer && copy.layer->parity) {
      if (parity_mirror == nullptr || parity_mirror->id != copy.layer->parity->mirror_id)
        copy.layer->parity.reset();
    }
    const bool is_parity_in_scope =
        parity_mirror != nullptr && is_mirror_in_scope(layout_, *parity_mirror, scope);
    if (copy.has_new_data && copy.layer) record_padding(chunk, *copy.layer);
    is_accepted |= apply_to_candidate(chunk, result, copy, is_parity_in_scope);
    if (!apply_copy_result(chunk, result, std::move(copy), is_parity_in_scope)) continue;
    is_accepted = true;
    if (!changes_contents) continue;
    if (RIDGE_IS_BUG_PLANTED("resync-ignores-later-writes"))
      find_copy(chunk, mirror->id)->generation = chunk.generation;
    updated_mirror_ids.push_back(mirror->id);
  }
  if (!is_accepted && result.missing_blob_ids.empty()) return false;
  if (const uint32_t tolerance = old_tolerance > 0 ? get_fault_tolerance(chunk, map_) : 0;
      tolerance < old_tolerance && must_keep_tolerance()) {
    RIDGE_RECORD_BRANCH("resync result with less fault tolerance refused");
    return make_error(ErrorCode::kConflict,
                      "the new blobs of chunk {} would lower its fault tolerance from {} to {}", chunk.index,
                      old_tolerance, tolerance);
  }
  for (const MirrorId mirror_id : updated_mirror_ids)
    record_mirror_progress(snapshot, mirror_id, result.chunk_generation);
  store_chunk(&*old_chunk, std::move(chunk));
  advance_current_mirrors(scope);
  finish_edit();
  return is_accepted;
}

bool LayoutEditor::add_redundancy(ChunkWrite write) {
  Chunk chunk;
  if (!check_layers(write) || !load_chunk(write.index, chunk)) return false;
  const MirrorId primary_id = get_primary_mirror(layout_).id;
  const ChunkCopy* source = find_copy(chunk, primary_id);
  if (source == nullptr) return false;
  const auto written = std::ranges::find(source->layers, write.layer.units, &Layer::units);
  if (written == source->layers.end() || count_bytes(written->ranges) != count_bytes(write.layer.ranges))
    return false;
  // Parity belongs to its layer. A copy needs the chunk's zeroed ranges as of the write, and only the present
  // ones are known.
  const bool is_newest = written->generation == chunk.generation && &*written == &source->layers.back();
  const bool is_mislabelled = !is_newest && RIDGE_IS_BUG_PLANTED("writer-resync-ignores-later-writes");
  if (!is_newest && !is_mislabelled) write.extra_layers.clear();

  ResyncResult result{.chunk_index = chunk.index, .chunk_generation = chunk.generation};
  if (written != source->layers.begin())
    result.patch = {std::prev(written)->generation, written->ranges, source->data_ranges};
  const auto add_copy = [&](MirrorId mirror_id, Layer& layer) {
    assign_parity_mirror(mirror_id, layer);
    layer.generation = is_mislabelled ? chunk.generation : written->generation;
    layer.ranges = written->ranges;  // The commit may have moved an append.
    result.copies.push_back(
        {.mirror_id = mirror_id, .layer = std::move(layer), .has_new_data = mirror_id != primary_id});
  };
  add_copy(primary_id, write.layer);
  auto extra_layer = write.extra_layers.begin();
  for (const Mirror& mirror : layout_.mirrors) {
    if (extra_layer == write.extra_layers.end()) break;
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync || mirror.id == primary_id) continue;
    const ChunkCopy* copy = find_copy(chunk, mirror.id);
    if (copy == nullptr || copy->generation < chunk.generation) add_copy(mirror.id, *extra_layer);
    ++extra_layer;
  }
  const Result<bool> is_accepted = apply_resync(layout_, {}, std::move(result));
  return is_accepted && *is_accepted;
}

bool LayoutEditor::advance_current_mirrors(const ResyncScope& scope) {
  if (has_content_sweep(layout_)) return false;
  bool has_advanced = false;
  // A parity mirror comes after its source.
  for (Mirror& mirror : layout_.mirrors) {
    if (mirror.generation == layout_.data_generation ||
        mirror.current_chunk_count != layout_.chunk_counts.total ||
        !is_mirror_in_scope(layout_, mirror, scope) ||
        (mirror.kind == MirrorKind::kParity &&
         !is_mirror_current(layout_, get_mirror(mirror.source_mirror_id)))) {
      continue;
    }
    mirror.generation = layout_.data_generation;
    mirror.size = layout_.size;
    has_advanced = true;
  }
  return has_advanced;
}

void LayoutEditor::advance_mirrors(const ResyncScope& scope) {
  if (advance_current_mirrors(scope)) finish_edit();
}

void LayoutEditor::recheck_chunk(ChunkIndex index, std::span<const BlobId> missing_blob_ids,
                                 std::span<const BlobId> present_blob_ids) {
  Chunk chunk;
  const std::optional<Chunk> old_chunk = load_chunk(index, chunk);
  if (!old_chunk) return;
  set_missing_flags(chunk, present_blob_ids, false);
  set_missing_flags(chunk, missing_blob_ids, true);
  if (!missing_blob_ids.empty()) RIDGE_RECORD_BRANCH("reconciliation found a missing blob");
  if (store_chunk(&*old_chunk, std::move(chunk))) finish_edit();
}

}  // namespace ridge
