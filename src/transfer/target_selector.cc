#include "transfer/target_selector.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace ridge {
namespace {

constexpr uint64_t kStickyBytesPerTarget = 4 * kMiB;

}  // namespace

void TargetSelector::shuffle_targets(const ClusterMap& map) {
  uint64_t max_available_bytes = 0;
  order_.clear();
  for (const TargetInfo& target : map.targets) {
    order_.push_back(target.id);
    if (is_target_writable(target))
      max_available_bytes = std::max(max_available_bytes, target.available_bytes);
  }
  auto& random = get_runtime().get_random();
  std::ranges::shuffle(order_, random);
  // A target takes part in a round with a probability proportional to its free space.
  std::uniform_int_distribution<uint64_t> threshold(0, max_available_bytes);
  const auto skipped = std::ranges::stable_partition(order_, [&](TargetId target_id) {
    const TargetInfo& target = *map.find_target(target_id);
    return is_target_writable(target) && target.health == TargetHealth::kHealthy &&
           target.available_bytes >= threshold(random);
  });
  selected_count_ = order_.size() - skipped.size();
  cursor_ = 0;
}

std::vector<const TargetInfo*> TargetSelector::list_candidates(
    const ClusterMap& map, size_t count, std::span<const TargetId> excluded_target_ids) {
  if (order_.size() != map.targets.size() || cursor_ >= selected_count_) shuffle_targets(map);
  std::vector<const TargetInfo*> candidates;
  candidates.reserve(count);
  for (const bool accepts_full_or_suspect : {false, true}) {
    for (size_t step = 0; step < order_.size() && candidates.size() < count; ++step) {
      // The walk wraps around within the round, and reaches the skipped targets last.
      const size_t index = step < selected_count_ ? (cursor_ + step) % selected_count_ : step;
      const TargetInfo& target = *map.find_target(order_[index]);
      if (is_target_writable(target) && std::ranges::count(excluded_target_ids, target.id) == 0 &&
          (accepts_full_or_suspect ||
           (target.available_bytes > 0 && target.health == TargetHealth::kHealthy &&
            !monitor_.is_suspect(target.id))) &&
          std::ranges::count(candidates, target.domain_id, &TargetInfo::domain_id) == 0) {
        candidates.push_back(&target);
      }
    }
  }
  return candidates;
}

void TargetSelector::record_placement(const TargetInfo& target, size_t target_count, uint64_t byte_count) {
  placed_bytes_ += std::max(byte_count, 4 * kKiB);
  // Nearly full targets must fill evenly, or the last copies find no domain with room.
  if (placed_bytes_ < std::min(kStickyBytesPerTarget, target.available_bytes / 16)) return;
  placed_bytes_ = 0;
  cursor_ += target_count;
}

}  // namespace ridge
