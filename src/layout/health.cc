#include "layout/health.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>

#include "base/simulation_hooks.h"
#include "layout/sources.h"

namespace ridge {
namespace {

constexpr uint32_t kUnlimited = std::numeric_limits<uint32_t>::max();

// The domain of each usable blob of a layer.
template <typename Predicate>
std::vector<DomainId> list_usable_domains(const Layer& layer, const ClusterMap& map, Predicate is_usable) {
  std::vector<DomainId> domain_ids;
  visit_blobs(layer, [&](const BlobRef& blob) {
    if (is_usable(blob)) domain_ids.push_back(map.find_target(blob.target_id)->domain_id);
  });
  return domain_ids;
}

// Returns the fewest of `weights` that add up to `total`.
uint32_t count_largest_summands(std::vector<uint32_t> weights, uint32_t total) {
  std::ranges::sort(weights, std::greater());
  uint32_t count = 0;
  for (uint32_t sum = 0; sum < total; ++count) sum += weights[count];
  return count;
}

// Returns how many domains must fail to make a byte unreadable, given its extent in each source. Zero means
// that it is unreadable now. It is exact for up to two stripes with parity, or for stripes that share no
// domain, and otherwise a lower bound.
template <typename Predicate>
uint32_t count_fatal_losses(std::span<const Extent* const> sources, const ClusterMap& map,
                            Predicate is_usable) {
  // Every domain that holds the byte itself must fail.
  absl::btree_set<DomainId> holder_ids;
  for (const Extent* source : sources) {
    if (source->layer == nullptr) return kUnlimited;
    const BlobRef& unit = source->layer->units[source->unit_index];
    if (is_usable(unit)) holder_ids.insert(map.find_target(unit.target_id)->domain_id);
  }
  // Then each stripe with parity must lose units until fewer than k remain.
  absl::btree_map<DomainId, uint32_t> stripe_count_by_domain;
  uint32_t max_loss_count = 0;
  uint32_t total_loss_count = 0;
  for (const Extent* source : sources) {
    if (!source->layer->parity) continue;
    absl::btree_map<DomainId, uint32_t> unit_count_by_domain;
    uint32_t unit_count = 0;
    for (const DomainId domain_id : list_usable_domains(*source->layer, map, is_usable)) {
      if (holder_ids.contains(domain_id)) continue;
      ++unit_count_by_domain[domain_id];
      ++unit_count;
    }
    const auto needed_count = static_cast<uint32_t>(source->layer->units.size());
    if (unit_count < needed_count) continue;
    std::vector<uint32_t> unit_counts;
    for (const auto& [domain_id, count] : unit_count_by_domain) {
      unit_counts.push_back(count);
      ++stripe_count_by_domain[domain_id];
    }
    const uint32_t loss_count = count_largest_summands(std::move(unit_counts), unit_count - needed_count + 1);
    max_loss_count = std::max(max_loss_count, loss_count);
    total_loss_count += loss_count;
  }
  std::vector<uint32_t> stripe_counts;
  stripe_counts.reserve(stripe_count_by_domain.size());
  for (const auto& [domain_id, count] : stripe_count_by_domain) stripe_counts.push_back(count);
  return static_cast<uint32_t>(holder_ids.size()) +
         std::max(max_loss_count, count_largest_summands(std::move(stripe_counts), total_loss_count));
}

// Calls visitor(range, sources) for each range of current data that lies in one extent of each of its
// sources.
template <typename Visitor>
void visit_source_extents(const Chunk& chunk, const RangeList& ranges, Visitor visitor) {
  for (const SourceGroup& group : group_by_sources(chunk, ranges)) {
    std::vector<std::vector<Extent>> extent_lists;
    std::vector<const Extent*> sources;
    sources.reserve(group.copies.size());
    for (const ChunkCopy* copy : group.copies) {
      sources.push_back(extent_lists.emplace_back(resolve_extents(*copy, group.ranges)).data());
    }
    for (ByteRange range : group.ranges) {
      while (!range.empty()) {
        uint64_t end = range.end;
        for (const Extent*& source : sources) {
          while (source->range.end <= range.begin) ++source;
          end = std::min(end, source->range.end);
        }
        visitor(ByteRange{range.begin, end}, sources);
        range.begin = end;
      }
    }
  }
}

// Returns the ranges of current data for whose sources `predicate` holds. It calls `predicate` once for each
// combination of units, because a strided chunk has many ranges in each.
template <typename Predicate>
RangeList select_ranges(const Chunk& chunk, const RangeList& candidate_ranges, Predicate predicate) {
  using UnitList = absl::InlinedVector<std::pair<const Layer*, uint32_t>, 2>;
  absl::flat_hash_map<UnitList, bool> results;
  RangeList unsorted_ranges;
  visit_source_extents(chunk, candidate_ranges, [&](ByteRange range, std::span<const Extent* const> sources) {
    UnitList units;
    for (const Extent* source : sources) units.emplace_back(source->layer, source->unit_index);
    const auto [result, is_new] = results.try_emplace(std::move(units));
    if (is_new) result->second = predicate(sources);
    if (!result->second) return;
    if (RIDGE_IS_BUG_PLANTED("quadratic-health-check"))
      unsorted_ranges = unite_ranges(unsorted_ranges, {range});
    else
      unsorted_ranges.push_back(range);
  });
  std::ranges::sort(unsorted_ranges, {}, &ByteRange::begin);
  RangeList ranges;
  for (const ByteRange range : unsorted_ranges) append_range(ranges, range);
  return ranges;
}

struct Survival {
  uint32_t fatal_loss_count = kUnlimited;  // The minimum over all bytes.
  RangeList unreadable_ranges;
};

template <typename Predicate>
Survival assess_survival(const Chunk& chunk, const RangeList& ranges, const ClusterMap& map,
                         Predicate is_usable) {
  Survival survival;
  survival.unreadable_ranges = select_ranges(chunk, ranges, [&](std::span<const Extent* const> sources) {
    const uint32_t loss_count = count_fatal_losses(sources, map, is_usable);
    survival.fatal_loss_count = std::min(survival.fatal_loss_count, loss_count);
    return loss_count == 0;
  });
  return survival;
}

}  // namespace

ChunkHealth assess_chunk(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                         const RangeList& ranges) {
  const auto is_available = [&](const BlobRef& blob) { return is_blob_available(blob, map); };
  const Survival survival = assess_survival(chunk, ranges, map, is_available);
  ChunkHealth health{.fault_tolerance = std::max(survival.fatal_loss_count, 1U) - 1};
  if (!survival.unreadable_ranges.empty()) {
    health.lost_ranges = intersect_ranges(find_lost_ranges(chunk, map), ranges);
    health.unavailable_ranges = subtract_ranges(survival.unreadable_ranges, health.lost_ranges);
  }
  for (const Mirror& mirror : layout.mirrors) {
    if (!std::ranges::all_of(list_mirror_blobs(chunk, mirror.id), is_available)) {
      health.degraded_mirror_ids.push_back(mirror.id);
    }
  }
  return health;
}

uint32_t get_nominal_fault_tolerance(const FileLayout& layout) {
  uint32_t fatal_loss_count = 0;
  for (const Mirror& mirror : layout.mirrors) {
    if (!is_mirror_current(layout, mirror)) continue;
    fatal_loss_count += mirror.kind == MirrorKind::kData ? 1 : mirror.geometry.parity_unit_count;
  }
  return fatal_loss_count - 1;
}

bool is_blob_lost(const BlobRef& blob, const ClusterMap& map) {
  const TargetInfo* target = map.find_target(blob.target_id);
  return blob.is_missing || (target != nullptr && target->state == TargetState::kFailed);
}

bool is_blob_available(const BlobRef& blob, const ClusterMap& map) {
  const TargetInfo* target = map.find_target(blob.target_id);
  return !blob.is_missing && target != nullptr && target->state == TargetState::kUp;
}

RangeList find_lost_ranges(const Chunk& chunk, const ClusterMap& map) {
  const auto is_intact = [&](const BlobRef& blob) { return !is_blob_lost(blob, map); };
  const auto is_readable = [&](const Extent* source) {
    if (source->layer == nullptr || is_intact(source->layer->units[source->unit_index])) return true;
    size_t intact_count = 0;
    visit_blobs(*source->layer, [&](const BlobRef& blob) { intact_count += is_intact(blob); });
    return intact_count >= source->layer->units.size();
  };
  return select_ranges(chunk, {{0, kChunkSize}}, [&](std::span<const Extent* const> sources) {
    return std::ranges::none_of(sources, is_readable);
  });
}

}  // namespace ridge
