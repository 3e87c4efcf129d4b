#include "layout/omitted_bytes.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/sources.h"

namespace ridge {
namespace {

// Returns the offsets of `ranges` that a layer of `copy` with a generation in (begin, end] has.
RangeList select_written_ranges(const ChunkCopy& copy, Generation begin, Generation end,
                                const RangeList& ranges) {
  std::vector<ByteRange> layer_ranges;
  for (const Layer& layer : copy.layers) {
    if (layer.generation > begin && layer.generation <= end && layer.ranges.back().end > ranges.front().begin)
      layer_ranges.insert(layer_ranges.end(), layer.ranges.begin(), layer.ranges.end());
  }
  std::ranges::sort(layer_ranges, {}, &ByteRange::begin);
  RangeList written_ranges;
  for (const ByteRange range : layer_ranges) append_range(written_ranges, range);
  return intersect_ranges(written_ranges, ranges);
}

// Records of format version 3 have padding without Chunk::padded_generation. Padding is a small gap below
// other data of its time, whereas an omitted append is above all of it.
bool is_padding(const ChunkCopy& copy, const Extent& extent) {
  return extent.range.size() < kAllocationBlockSize &&
         std::ranges::any_of(
             copy.layers,
             [&](const Layer& layer) {
               return layer.generation <= extent.layer->generation &&
                      layer.ranges.back().end > extent.range.end;
             });
}

// Compares `copy` with `reference`, which is at least as new. Returns the newest generation with padding.
Generation mark_copy(ChunkCopy& copy, const ChunkCopy& reference, Generation padded_generation) {
  RangeList ranges = subtract_ranges(reference.data_ranges, copy.data_ranges);
  if (!ranges.empty()) ranges = select_written_ranges(reference, padded_generation, copy.generation, ranges);
  if (ranges.empty()) return padded_generation;
  absl::btree_map<Generation, RangeList> omitted_ranges;
  for (const Extent& extent : resolve_extents(reference, ranges)) {
    const Generation generation = extent.layer->generation;
    if (generation > copy.generation) continue;
    if (is_padding(copy, extent))
      padded_generation = std::max(padded_generation, generation);
    else
      append_range(omitted_ranges[generation], extent.range);
  }
  for (const auto& [generation, layer_ranges] : omitted_ranges) {
    const std::vector<Layer> layers = make_unsaved_layers(generation, layer_ranges);
    copy.layers.insert(std::ranges::upper_bound(copy.layers, generation, {}, &Layer::generation),
                       layers.begin(), layers.end());
    copy.data_ranges = unite_ranges(copy.data_ranges, layer_ranges);
  }
  return padded_generation;
}

}  // namespace

void mark_omitted_bytes(Chunk& chunk) {
  // This check would mask the planted bugs that make a copy omit bytes.
  if (RIDGE_IS_BUG_PLANTED("append-pieces-share-a-chunk") || RIDGE_IS_BUG_PLANTED("patch-on-stale-copy") ||
      RIDGE_IS_BUG_PLANTED("resync-ignores-later-writes") ||
      RIDGE_IS_BUG_PLANTED("writer-resync-ignores-later-writes"))
    return;
  const Generation padded_generation = chunk.padded_generation;
  for (auto* copies : {&chunk.copies, &chunk.retained_copies, &chunk.candidate_copies}) {
    if (copies->size() < 2) continue;
    const Generation generation = std::ranges::max_element(*copies, {}, &ChunkCopy::generation)->generation;
    for (const ChunkCopy& reference : *copies) {
      for (ChunkCopy& copy : *copies) {
        if (reference.generation != generation || &copy == &reference) continue;
        chunk.padded_generation =
            std::max(chunk.padded_generation, mark_copy(copy, reference, padded_generation));
      }
    }
  }
}

void record_padding(Chunk& chunk, const Layer& layer) {
  const auto has_hole = [&](const ChunkCopy& copy) {
    return copy.generation >= layer.generation && !subtract_ranges(layer.ranges, copy.data_ranges).empty();
  };
  // A merge carries earlier padding into its layer.
  if (chunk.padded_generation != 0 || std::ranges::any_of(chunk.copies, has_hole) ||
      std::ranges::any_of(chunk.candidate_copies, has_hole))
    chunk.padded_generation = std::max(chunk.padded_generation, layer.generation);
}

}  // namespace ridge
