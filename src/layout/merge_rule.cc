#include "layout/merge_rule.h"

#include <algorithm>

#include "base/simulation_hooks.h"

namespace ridge {
namespace {

constexpr size_t kMaxStableLayerCount = 2 * size_t{RIDGE_STEP_SIZE(16)};
constexpr size_t kUrgentLayerCount = 4 * kMaxStableLayerCount;
constexpr size_t kMaxStableRangeCount = 2 * kMaxLayerRangeCount;
// A layer joins a merge only if the layers above it have this multiple of its bytes.
constexpr uint64_t kMergeSizeRatio = 4;
// While space is plentiful, a small copy may hide as many bytes as it shows, up to this size.
constexpr uint64_t kSmallCopyHiddenBytes = 64 * kKiB;
// Smaller layers are narrow stripes, whose separate parity is larger than their merge.
constexpr uint64_t kMinSeparatelyEncodedBytes = RIDGE_STEP_SIZE(64) * kKiB;
constexpr uint64_t kNearlyFullHiddenDivisor = 32;

uint64_t count_stored_bytes(const ChunkCopy& copy) {
  uint64_t byte_count = 0;
  for (const Layer& layer : copy.layers) byte_count += count_bytes(layer.ranges);
  return byte_count;
}

// Returns how many overwritten or zeroed bytes a copy may keep. The fuller its first target, the fewer.
uint64_t get_max_hidden_bytes(const ChunkCopy& copy, const ClusterMap& map) {
  const uint64_t visible_bytes = count_bytes(copy.data_ranges);
  const BlobList& units = copy.layers.front().units;
  const TargetInfo* target = map.find_target(units.front().target_id);
  if (target != nullptr && is_target_nearly_full(*target)) {
    // The file must not count as unprotected for a fold that does not fit.
    const bool does_fold_fit = has_space_for_unit(*target, visible_bytes / units.size());
    return does_fold_fit ? visible_bytes / kNearlyFullHiddenDivisor : UINT64_MAX;
  }
  if (target != nullptr && target->available_bytes < target->capacity_bytes / 100 * 40)
    return visible_bytes / 3;
  return std::max(visible_bytes / 3, std::min(visible_bytes, kSmallCopyHiddenBytes));
}

}  // namespace

size_t count_stable_layers(const ChunkCopy& copy, const ClusterMap& map) {
  const std::vector<Layer>& layers = copy.layers;
  if (is_copy_folded(copy)) return layers.size();
  const uint64_t stored_bytes = count_stored_bytes(copy);
  size_t range_count = 0;
  for (const Layer& layer : layers) range_count += layer.ranges.size();
  const uint64_t visible_bytes = count_bytes(copy.data_ranges);
  // A fold that would store more padding than data waits until the chunk is at its bounds.
  const bool has_excess_ranges = std::max(range_count, copy.data_ranges.size()) > kMaxStableRangeCount &&
                                 count_bytes(get_folded_ranges(copy)) <= 2 * visible_bytes;
  // After a restore all layers have one generation, so the placement rule would treat them as one stripe.
  if (stored_bytes - visible_bytes > get_max_hidden_bytes(copy, map) || has_excess_ranges ||
      std::ranges::adjacent_find(layers, {}, &Layer::generation) != layers.end()) {
    return 0;
  }
  if (layers.size() <= kMaxStableLayerCount) return layers.size();
  size_t stable_count = 0;
  for (uint64_t newer_bytes = stored_bytes; stable_count + 2 < layers.size(); ++stable_count) {
    const uint64_t layer_bytes = count_bytes(layers[stable_count].ranges);
    newer_bytes -= layer_bytes;
    if (kMergeSizeRatio * layer_bytes <= newer_bytes) break;
  }
  return std::min(stable_count, kMaxStableLayerCount - 1);
}

size_t count_encodable_layers(const ChunkCopy& copy, Geometry geometry) {
  const std::vector<Layer>& layers = copy.layers;
  const auto first_misshapen = std::ranges::find_if(layers, [&](const Layer& layer) {
    return !layer.parity && layer.units.size() != get_unit_count(count_bytes(layer.ranges), geometry);
  });
  const auto shaped_count = static_cast<size_t>(first_misshapen - layers.begin());
  size_t new_count = 0;
  uint64_t new_bytes = 0;
  for (auto layer = layers.rbegin(); layer != layers.rend() && !layer->parity; ++layer, ++new_count)
    new_bytes += count_bytes(layer->ranges);
  const bool are_new_layers_small = new_count > 1 && new_bytes < new_count * kMinSeparatelyEncodedBytes;
  return std::min(shaped_count, layers.size() - (are_new_layers_small ? new_count : 0));
}

bool is_target_nearly_full(const TargetInfo& target) {
  return target.available_bytes < target.capacity_bytes / 10;
}

bool has_space_for_unit(const TargetInfo& target, uint64_t unit_size) {
  return target.capacity_bytes == 0 || unit_size <= target.available_bytes + target.resync_reserve_bytes / 2;
}

bool has_reclaimable_bytes(const Chunk& chunk) {
  return std::ranges::any_of(chunk.copies, [&](const ChunkCopy& copy) {
    if (copy.generation != chunk.generation || is_copy_folded(copy)) return false;
    const uint64_t visible_bytes = count_bytes(copy.data_ranges);
    return count_stored_bytes(copy) - visible_bytes > visible_bytes / kNearlyFullHiddenDivisor;
  });
}

bool is_merge_urgent(const ChunkCopy& copy) { return copy.layers.size() >= kUrgentLayerCount; }

}  // namespace ridge
