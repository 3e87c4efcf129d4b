#include "transfer/target_selector.h"

#include <algorithm>

#include "runtime/runtime.h"
#include "transfer/target_load.h"

namespace ridge {
namespace {

constexpr uint64_t kVisitBytes = 4 * kMiB;
// A target is busy while this writer has at least this much pending there.
constexpr uint64_t kBusyBytes = kMiB;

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
  pending_bytes_.resize(order_.size());
}

std::vector<const TargetInfo*> TargetSelector::list_candidates(
    const ClusterMap& map, size_t count, std::span<const TargetId> excluded_target_ids,
    std::span<const TargetId> preferred_target_ids) {
  if (order_.size() != map.targets.size() || cursor_ >= selected_count_) shuffle_targets(map);
  std::vector<const TargetInfo*> candidates;
  candidates.reserve(count);
  const auto add_candidates = [&](std::span<const TargetId> target_ids, auto is_eligible) {
    for (const TargetId target_id : target_ids) {
      if (candidates.size() == count) return;
      const TargetInfo& target = *map.find_target(target_id);
      if (is_target_writable(target) && is_eligible(target) &&
          std::ranges::count(excluded_target_ids, target.id) == 0 &&
          std::ranges::count(candidates, target.domain_id, &TargetInfo::domain_id) == 0) {
        candidates.push_back(&target);
      }
    }
  };
  const auto is_healthy = [&](const TargetInfo& target) {
    return target.available_bytes > 0 && target.health == TargetHealth::kHealthy &&
           !monitor_.is_suspect(target.id);
  };
  const auto can_take_more = [&](const TargetInfo& target) {
    return get_pending_bytes(target.id) < kBusyBytes && is_healthy(target);
  };
  const std::span<const TargetId> round = std::span(order_).first(selected_count_);
  add_candidates(preferred_target_ids, is_healthy);
  for (const Visit& visit : visits_) add_candidates(std::span(&visit.target_id, 1), can_take_more);
  add_candidates(round.subspan(cursor_), can_take_more);
  add_candidates(round.first(cursor_), can_take_more);
  if (candidates.size() == count) return candidates;

  std::vector<TargetId> by_load(round.begin(), round.end());
  std::ranges::stable_sort(by_load, {}, [&](TargetId target_id) { return get_pending_bytes(target_id); });
  add_candidates(by_load, is_healthy);
  add_candidates(order_, is_healthy);
  add_candidates(order_, [](const TargetInfo& /*target*/) { return true; });
  return candidates;
}

bool TargetSelector::is_ready(TargetId target_id) {
  return get_pending_bytes(target_id) < kBusyBytes &&
         std::ranges::count(std::span(order_).first(selected_count_), target_id) > 0;
}

bool TargetSelector::is_visited(TargetId target_id) const {
  return std::ranges::find(visits_, target_id, &Visit::target_id) != visits_.end();
}

void TargetSelector::record_placement(const TargetInfo& target, size_t unit_count, uint64_t unit_size) {
  auto visit = std::ranges::find(visits_, target.id, &Visit::target_id);
  if (visit == visits_.end()) {
    visit = visits_.insert(visit, {target.id});
    // A target from before the cursor ends the round.
    const std::span<const TargetId> remaining = std::span(order_).first(selected_count_).subspan(cursor_);
    cursor_ = std::min<size_t>(selected_count_,
                               cursor_ + (std::ranges::find(remaining, target.id) - remaining.begin()) + 1);
  }
  visit->placed_bytes += std::max(unit_size, 4 * kKiB);
  // Nearly full targets must fill evenly, or the last copies find no domain with room.
  const uint64_t max_bytes = std::min(kVisitBytes, target.available_bytes / 16);
  // Repair reads more evenly if consecutive large stripes have different targets.
  if (visit->placed_bytes >= max_bytes || (unit_count > 1 && unit_size >= kLargeUnitSize))
    visits_.erase(visit);
}

}  // namespace ridge
