#include "layout/overlap.h"

#include <algorithm>

#include "base/simulation_hooks.h"
#include "layout/health.h"
#include "layout/placement.h"
#include "layout/replacements.h"

namespace ridge {
namespace {

using CopyList = absl::InlinedVector<const ChunkCopy*, 4>;

// True if each byte is in a layer of one generation in all copies, which find_misplaced_blobs() compares.
bool are_copies_aligned(const CopyList& copies) {
  if (copies.size() < 2) return true;
  const std::vector<Layer>& layers = copies.front()->layers;
  const auto is_aligned = [&](const Layer& left, const Layer& right) {
    return left.generation == right.generation && (layers.size() == 1 || left.ranges == right.ranges);
  };
  return std::ranges::adjacent_find(layers, {}, &Layer::generation) == layers.end() &&
         std::all_of(copies.begin() + 1, copies.end(), [&](const ChunkCopy* copy) {
           return std::ranges::equal(copy->layers, layers, is_aligned);
         });
}

bool has_overlap(const Chunk& chunk, const CopyList& copies, const ClusterMap& map) {
  if (are_copies_aligned(copies)) return false;
  Chunk selection{.generation = chunk.generation};
  for (const ChunkCopy* copy : copies) selection.copies.push_back(*copy);
  return std::ranges::any_of(list_source_units(selection), [&](const SourceUnits& sources) {
    absl::InlinedVector<DomainId, 4> domain_ids;
    for (const auto& [layer, unit_index] : sources) {
      if (layer == nullptr || !is_blob_intact(layer->units[unit_index], map)) continue;
      const DomainId domain_id = map.find_target(layer->units[unit_index].target_id)->domain_id;
      if (std::ranges::count(domain_ids, domain_id) > 0) return true;
      domain_ids.push_back(domain_id);
    }
    return false;
  });
}

}  // namespace

bool has_overlapping_copies(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  if (chunk.copies.size() < 2 || RIDGE_IS_BUG_PLANTED("placement-compares-one-generation")) return false;
  CopyList copies;
  CopyList staying_copies;
  for (const ChunkCopy& copy : chunk.copies) {
    const Mirror* mirror = find_mirror(layout, copy.mirror_id);
    if (copy.generation != chunk.generation || mirror == nullptr || mirror->is_nosync) continue;
    copies.push_back(&copy);
    if (!is_leaving_pool(layout, *mirror)) staying_copies.push_back(&copy);
  }
  return has_overlap(chunk, staying_copies, map) ||
         (staying_copies.size() < copies.size() && has_overlap(chunk, copies, map) &&
          !survives_domain_loss(chunk, map));
}

bool violates_placement_rule(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map) {
  return !find_misplaced_blobs(chunk, {}, map).empty() || has_overlapping_copies(layout, chunk, map);
}

}  // namespace ridge
