#include "layout/health.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>

#include "base/simulation_hooks.h"
#include "layout/sources.h"

namespace ridge {
namespace {

constexpr uint32_t kUnlimited = std::numeric_limits<uint32_t>::max();

using DomainList = absl::InlinedVector<DomainId, 32>;
using CountList = absl::InlinedVector<uint32_t, 32>;

// Returns how often each domain occurs, and leaves each once in `domain_ids`.
CountList count_duplicates(DomainList& domain_ids) {
  std::ranges::sort(domain_ids);
  CountList counts;
  for (size_t index = 0; index < domain_ids.size(); ++index) {
    if (index == 0 || domain_ids[index] != domain_ids[index - 1]) counts.push_back(0);
    ++counts.back();
  }
  domain_ids.erase(std::ranges::unique(domain_ids).begin(), domain_ids.end());
  return counts;
}

// Returns the fewest of `weights` that add up to `total`.
uint32_t count_largest_summands(CountList weights, uint32_t total) {
  std::ranges::sort(weights, std::greater());
  uint32_t count = 0;
  for (uint32_t sum = 0; sum < total; ++count) sum += weights[count];
  return count;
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
  absl::flat_hash_map<SourceUnits, bool> results;
  RangeList unsorted_ranges;
  visit_source_extents(chunk, candidate_ranges, [&](ByteRange range, std::span<const Extent* const> sources) {
    SourceUnits units;
    for (const Extent* source : sources) units.emplace_back(source->layer, source->unit_index);
    const auto [result, is_new] = results.try_emplace(std::move(units));
    if (is_new) result->second = predicate(result->first);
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

  uint32_t get_fault_tolerance() const { return std::max(fatal_loss_count, 1U) - 1; }
};

Survival assess_survival(const Chunk& chunk, const RangeList& ranges, const ClusterMap& map) {
  Survival survival;
  survival.unreadable_ranges = select_ranges(chunk, ranges, [&](const SourceUnits& sources) {
    const uint32_t loss_count = count_fatal_losses(sources, map);
    survival.fatal_loss_count = std::min(survival.fatal_loss_count, loss_count);
    return loss_count == 0;
  });
  return survival;
}

// It is exact for up to two stripes with parity, or for stripes that share no domain, and otherwise a lower
// bound.
uint32_t count_fatal_losses(const SourceUnits& sources, const ClusterMap& map, auto is_blob_counted) {
  const auto get_domain_id = [&](const BlobRef& blob) { return map.find_target(blob.target_id)->domain_id; };
  // Every domain that holds the byte itself must fail.
  DomainList holder_ids;
  for (const auto& [layer, unit_index] : sources) {
    if (layer == nullptr) return kUnlimited;
    const BlobRef& unit = layer->units[unit_index];
    if (is_blob_counted(unit, map) && std::ranges::count(holder_ids, get_domain_id(unit)) == 0)
      holder_ids.push_back(get_domain_id(unit));
  }
  // Then each stripe with parity must lose units until fewer than k remain.
  DomainList stripe_domain_ids;  // Once for each stripe.
  uint32_t max_loss_count = 0;
  uint32_t total_loss_count = 0;
  for (const auto& [layer, unit_index] : sources) {
    if (!layer->parity) continue;
    DomainList domain_ids;
    visit_blobs(*layer, [&](const BlobRef& blob) {
      if (is_blob_counted(blob, map) && std::ranges::count(holder_ids, get_domain_id(blob)) == 0)
        domain_ids.push_back(get_domain_id(blob));
    });
    if (domain_ids.size() < layer->units.size()) continue;
    const auto spare_count = static_cast<uint32_t>(domain_ids.size() - layer->units.size());
    const uint32_t loss_count = count_largest_summands(count_duplicates(domain_ids), spare_count + 1);
    std::ranges::copy(domain_ids, std::back_inserter(stripe_domain_ids));
    max_loss_count = std::max(max_loss_count, loss_count);
    total_loss_count += loss_count;
  }
  return static_cast<uint32_t>(holder_ids.size()) +
         std::max(max_loss_count,
                  count_largest_summands(count_duplicates(stripe_domain_ids), total_loss_count));
}

}  // namespace

uint32_t count_fatal_losses(const SourceUnits& sources, const ClusterMap& map) {
  return count_fatal_losses(sources, map, is_blob_available);
}

bool survives_domain_loss(const Chunk& chunk, const ClusterMap& map) {
  return std::ranges::all_of(list_source_units(chunk), [&](const SourceUnits& sources) {
    return count_fatal_losses(sources, map, is_blob_intact) > 1;
  });
}

std::vector<SourceUnits> list_source_units(const Chunk& chunk) {
  std::vector<SourceUnits> source_lists;
  select_ranges(chunk, {{0, kChunkSize}}, [&](const SourceUnits& sources) {
    source_lists.push_back(sources);
    return false;
  });
  return source_lists;
}

uint32_t get_fault_tolerance(const Chunk& chunk, const ClusterMap& map) {
  uint32_t fatal_loss_count = 0;
  for (const ChunkCopy& copy : chunk.copies) {
    if (copy.generation != chunk.generation) continue;
    const bool has_parity = !copy.layers.empty() && has_complete_parity(copy);
    fatal_loss_count += 1 + (has_parity ? copy.layers.front().parity->units.size() : 0);
  }
  return std::min(fatal_loss_count - 1, assess_survival(chunk, {{0, kChunkSize}}, map).get_fault_tolerance());
}

ChunkHealth assess_chunk(const FileLayout& layout, const Chunk& chunk, const ClusterMap& map,
                         const RangeList& ranges) {
  const auto is_available = [&](const BlobRef& blob) { return is_blob_available(blob, map); };
  const Survival survival = assess_survival(chunk, ranges, map);
  ChunkHealth health{.fault_tolerance = survival.get_fault_tolerance()};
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

bool is_blob_intact(const BlobRef& blob, const ClusterMap& map) {
  return map.find_target(blob.target_id) != nullptr && !is_blob_lost(blob, map);
}

bool is_blob_available(const BlobRef& blob, const ClusterMap& map) {
  const TargetInfo* target = map.find_target(blob.target_id);
  return !blob.is_missing && target != nullptr && target->state == TargetState::kUp;
}

RangeList find_lost_ranges(const Chunk& chunk, const ClusterMap& map) {
  const auto is_intact = [&](const BlobRef& blob) { return !is_blob_lost(blob, map); };
  const auto is_readable = [&](const SourceUnit& source) {
    const auto [layer, unit_index] = source;
    if (layer == nullptr || is_intact(layer->units[unit_index])) return true;
    size_t intact_count = 0;
    visit_blobs(*layer, [&](const BlobRef& blob) { intact_count += is_intact(blob); });
    return intact_count >= layer->units.size();
  };
  return select_ranges(chunk, {{0, kChunkSize}}, [&](const SourceUnits& sources) {
    return std::ranges::none_of(sources, is_readable);
  });
}

}  // namespace ridge
