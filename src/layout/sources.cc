#include "layout/sources.h"

#include <algorithm>
#include <ranges>

#include "base/simulation_hooks.h"
#include "layout/layer_ranges.h"

namespace ridge {
namespace {

// `ranges` is a subset of the layer's ranges.
void append_layer_extents(const Layer& layer, const RangeList& ranges, std::vector<Extent>& extents) {
  const ByteRange* container = layer.ranges.begin();
  uint64_t container_position = 0;
  for (ByteRange range : ranges) {
    for (; container->end < range.end; ++container) container_position += container->size();
    while (!range.empty()) {
      const uint64_t position = container_position + range.begin - container->begin;
      const uint64_t unit_offset = position % layer.unit_size;
      const uint64_t end = std::min(range.end, range.begin + layer.unit_size - unit_offset);
      extents.push_back({.range = {range.begin, end},
                         .layer = &layer,
                         .unit_index = static_cast<uint32_t>(position / layer.unit_size),
                         .unit_offset = static_cast<uint32_t>(unit_offset)});
      range.begin = end;
    }
  }
}

}  // namespace

std::vector<Extent> resolve_extents(const ChunkCopy& copy, const RangeList& ranges) {
  std::vector<Extent> extents;
  for (const ByteRange range : subtract_ranges(ranges, copy.data_ranges)) extents.push_back({.range = range});
  const std::vector<RangeList> visible_ranges =
      list_visible_ranges(copy.layers, intersect_ranges(ranges, copy.data_ranges));
  for (size_t index = 0; index < copy.layers.size(); ++index)
    append_layer_extents(copy.layers[index], visible_ranges[index], extents);
  std::ranges::sort(extents, {}, [](const Extent& extent) { return extent.range.begin; });
  return extents;
}

std::vector<SourceGroup> group_by_sources(const Chunk& chunk, const RangeList& ranges) {
  const ChunkCopy& current_copy = get_current_copy(chunk);
  std::vector<const ChunkCopy*> copies;
  copies.reserve(chunk.copies.size());
  for (const ChunkCopy& copy : chunk.copies) copies.push_back(&copy);
  std::ranges::stable_sort(copies, std::greater(), &ChunkCopy::generation);

  // Each older copy joins the sources of the bytes that remain.
  std::vector<SourceGroup> groups;
  RangeList remaining_ranges = intersect_ranges(ranges, current_copy.data_ranges);
  for (auto copy = copies.begin(); copy != copies.end() && !remaining_ranges.empty(); ++copy) {
    if ((*copy)->generation == chunk.generation) continue;
    RangeList changed_ranges =
        intersect_ranges(remaining_ranges, get_ranges_changed_since(current_copy, (*copy)->generation));
    if (changed_ranges.empty() || RIDGE_IS_BUG_PLANTED("read-from-stale-mirror")) continue;
    remaining_ranges = subtract_ranges(remaining_ranges, changed_ranges);
    groups.push_back({std::move(changed_ranges), {copies.begin(), copy}});
  }
  if (!remaining_ranges.empty()) groups.push_back({std::move(remaining_ranges), std::move(copies)});
  return groups;
}

Chunk isolate_layer(const Chunk& chunk, const Layer& layer) {
  Chunk result{.index = chunk.index, .generation = layer.generation};
  const auto add_source = [&](ChunkCopy copy) {
    copy.data_ranges = intersect_ranges(copy.data_ranges, layer.ranges);
    const auto has_same_blobs = [&](const ChunkCopy& other) { return other.layers == copy.layers; };
    if (std::ranges::none_of(result.copies, has_same_blobs)) result.copies.push_back(std::move(copy));
  };
  for (const auto* copies : {&chunk.copies, &chunk.retained_copies, &chunk.candidate_copies}) {
    for (const ChunkCopy& copy : *copies) {
      for (const Layer& other : copy.layers) {
        if (other.generation == layer.generation && subtract_ranges(layer.ranges, other.ranges).empty()) {
          add_source({copy.mirror_id, other.generation, other.ranges, {other}});
        }
      }
      // In format version 3, a restored layer has its copy's generation even if some of its bytes were
      // zeroed.
      if (copy.generation == layer.generation &&
          subtract_ranges(layer.ranges, fill_gaps(copy.data_ranges, kAllocationBlockSize)).empty())
        add_source(copy);
    }
  }
  return result;
}

std::vector<UnitLocation> locate_blob(const Chunk& chunk, BlobId blob_id) {
  std::vector<UnitLocation> locations;
  for (const auto* copies : {&chunk.copies, &chunk.retained_copies, &chunk.candidate_copies}) {
    for (const ChunkCopy& copy : *copies) {
      for (const Layer& layer : copy.layers) {
        for (size_t index = 0; index < get_stripe_width(layer); ++index) {
          if (get_unit(layer, index).blob_id == blob_id) locations.push_back({copy.mirror_id, &layer, index});
        }
      }
    }
  }
  return locations;
}

}  // namespace ridge
