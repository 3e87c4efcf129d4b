#include "layout/file_layout.h"

#include <algorithm>
#include <ranges>

#include "base/assertion.h"
#include "base/simulation_hooks.h"
#include "layout/omitted_bytes.h"
#include "layout/restore.h"

namespace ridge {
namespace {

bool is_in_snapshot(const RetainedSnapshot& snapshot, MirrorId mirror_id) {
  return std::ranges::count(snapshot.mirror_ids, mirror_id) > 0;
}

bool is_in_sweep(const Sweep& sweep, MirrorId mirror_id) {
  return mirror_id == sweep.mirror_id || std::ranges::count(sweep.other_mirror_ids, mirror_id) > 0;
}

// Applies the promotion or the removal of the snapshot to which the candidate copies belong.
void resolve_candidate_copies(const FileLayout& layout, Chunk& chunk) {
  const auto owns_copies = [&](const std::optional<RetainedSnapshot>& snapshot) {
    return snapshot && snapshot->generation == chunk.candidate_generation;
  };
  if (chunk.candidate_generation == 0 || owns_copies(layout.candidate_snapshot)) return;
  if (owns_copies(layout.retained_snapshot)) chunk.retained_copies = std::move(chunk.candidate_copies);
  chunk.candidate_copies.clear();
  chunk.candidate_generation = 0;
}

void drop_removed_mirrors(const FileLayout& layout, Chunk& chunk) {
  std::erase_if(chunk.copies, [&](const ChunkCopy& copy) { return !find_mirror(layout, copy.mirror_id); });
  std::erase_if(chunk.retained_copies, [&](const ChunkCopy& copy) {
    const std::optional<RetainedSnapshot>& snapshot = layout.retained_snapshot;
    return !snapshot || chunk.generation <= snapshot->generation ||
           !is_in_snapshot(*snapshot, copy.mirror_id);
  });
  visit_layers(chunk, [&](Layer& layer) {
    if (layer.parity && !find_mirror(layout, layer.parity->mirror_id)) layer.parity.reset();
  });
}

void apply_zero_sweep(const FileLayout& layout, const Sweep& sweep, Chunk& chunk) {
  const ByteRange chunk_range = get_chunk_range(chunk.index);
  const ByteRange overlap = intersect_range(sweep.range, chunk_range);
  // A later write applied the sweep before it changed the chunk.
  if (overlap.empty() || chunk.generation >= sweep.generation) return;
  const RangeList zeroed_ranges{{overlap.begin - chunk_range.begin, overlap.end - chunk_range.begin}};
  // Some of the mirrors may have been removed since, but not all.
  auto copies = chunk.copies |
                std::views::filter([&](const ChunkCopy& copy) { return is_in_sweep(sweep, copy.mirror_id); });
  RIDGE_ASSERT(!copies.empty());
  bool has_zeroed_data = false;
  for (const ChunkCopy& copy : copies) {
    RIDGE_ASSERT(copy.generation == chunk.generation);
    has_zeroed_data |= !intersect_ranges(copy.data_ranges, zeroed_ranges).empty();
  }
  if (!has_zeroed_data) return;
  begin_chunk_change(layout, chunk, sweep.generation);
  for (ChunkCopy& copy : copies) {
    copy.generation = sweep.generation;
    copy.data_ranges = subtract_ranges(copy.data_ranges, zeroed_ranges);
    prune_layers(copy);
  }
}

void apply_restore_sweep(const FileLayout& layout, const Sweep& sweep, Chunk& chunk) {
  if (chunk.generation <= layout.retained_snapshot->generation || chunk.generation >= sweep.generation)
    return;
  std::vector<MirrorId> mirror_ids = sweep.other_mirror_ids;
  mirror_ids.insert(mirror_ids.begin(), sweep.mirror_id);
  chunk = restore_chunk(std::move(chunk), mirror_ids, sweep.generation);
  mark_omitted_bytes(chunk);
}

// Returns the number of domains with which `unit_count` data units always have a placement beside stripes of
// `placed_unit_counts` units, each from 2 to `unit_count`. By Hall's theorem, each subset of the units needs
// its own size plus the domains that are forbidden for all of its members.
uint32_t count_stripe_domains(uint32_t unit_count, std::span<const uint32_t> placed_unit_counts) {
  // One domain holds one unit of each placed stripe, which together share bytes with at most this many units.
  uint32_t max_subset_size = 0;
  for (const uint32_t placed_count : placed_unit_counts) {
    max_subset_size +=
        placed_count == unit_count
            ? 1
            : std::min<uint32_t>(divide_rounding_up(unit_count, placed_count) + 1, unit_count - 1);
  }
  uint32_t domain_count = unit_count;
  for (uint32_t subset_size = 1; subset_size <= std::min(unit_count, max_subset_size); ++subset_size) {
    uint32_t overlap_count = 0;
    for (const uint32_t placed_count : placed_unit_counts)
      overlap_count +=
          subset_size + (placed_count == unit_count ? 0 : std::min(subset_size, placed_count - 1));
    domain_count = std::max(domain_count, subset_size + overlap_count / subset_size);
  }
  return domain_count;
}

}  // namespace

FileLayout make_file_layout(const Policy& policy) {
  FileLayout layout{.layout_version = 1, .next_mirror_id = 1, .sync_mode = policy.sync_mode};
  layout.mirrors.reserve(size_t{policy.data_mirror_count} * (policy.geometry.has_parity() ? 2 : 1));
  for (uint32_t index = 0; index < policy.data_mirror_count; ++index) {
    layout.mirrors.push_back(
        {.id = MirrorId{layout.next_mirror_id++}, .pool_id = get_policy_pool(policy, index)});
  }
  for (uint32_t index = 0; policy.geometry.has_parity() && index < policy.data_mirror_count; ++index) {
    layout.mirrors.push_back({.id = MirrorId{layout.next_mirror_id++},
                              .kind = MirrorKind::kParity,
                              .source_mirror_id = MirrorId{index + 1},
                              .geometry = policy.geometry});
  }
  return layout;
}

const Mirror* find_mirror(const FileLayout& layout, MirrorId mirror_id) {
  const auto mirror = std::ranges::find(layout.mirrors, mirror_id, &Mirror::id);
  return mirror == layout.mirrors.end() ? nullptr : &*mirror;
}

const Mirror* find_parity_mirror(const FileLayout& layout, MirrorId source_mirror_id) {
  const auto mirror = std::ranges::find_if(layout.mirrors, [&](const Mirror& candidate) {
    return candidate.kind == MirrorKind::kParity && candidate.source_mirror_id == source_mirror_id;
  });
  return mirror == layout.mirrors.end() ? nullptr : &*mirror;
}

Geometry get_mirror_geometry(const FileLayout& layout, MirrorId data_mirror_id) {
  const Mirror* parity_mirror = find_parity_mirror(layout, data_mirror_id);
  return parity_mirror == nullptr ? Geometry{} : parity_mirror->geometry;
}

bool is_mirror_being_restored(const FileLayout& layout, MirrorId mirror_id) {
  return std::ranges::any_of(layout.sweeps, [&](const Sweep& sweep) {
    return sweep.kind == Sweep::Kind::kRestore && is_in_sweep(sweep, mirror_id);
  });
}

bool is_mirror_nosync(const FileLayout& layout, const Mirror& mirror) {
  return mirror.is_nosync ||
         (mirror.kind == MirrorKind::kParity && find_mirror(layout, mirror.source_mirror_id)->is_nosync);
}

MirrorState get_mirror_state(const FileLayout& layout, const Mirror& mirror) {
  if (RIDGE_IS_BUG_PLANTED("nosync-counts-as-copy") && is_mirror_current(layout, mirror))
    return MirrorState::kInSync;
  if (is_mirror_nosync(layout, mirror)) return MirrorState::kNoSync;
  return is_mirror_current(layout, mirror) ? MirrorState::kInSync : MirrorState::kStale;
}

std::string_view format_mirror_state(MirrorState state) {
  if (state == MirrorState::kInSync) return "in-sync";
  return state == MirrorState::kStale ? "stale" : "no-sync";
}

const Mirror& get_primary_mirror(const FileLayout& layout) {
  const Mirror* primary = nullptr;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || get_mirror_state(layout, mirror) != MirrorState::kInSync)
      continue;
    if (primary == nullptr || (mirror.is_preferred && !primary->is_preferred)) primary = &mirror;
  }
  RIDGE_ASSERT(primary != nullptr, "no data mirror holds generation {}", layout.data_generation);
  return *primary;
}

bool has_stale_mirror(const FileLayout& layout) {
  return std::ranges::any_of(layout.mirrors, [&](const Mirror& mirror) {
    return get_mirror_state(layout, mirror) == MirrorState::kStale;
  });
}

bool has_redundancy(const FileLayout& layout) {
  return std::ranges::count_if(layout.mirrors,
                               [&](const Mirror& mirror) { return !is_mirror_nosync(layout, mirror); }) > 1;
}

bool is_file_synchronized(const FileLayout& layout) {
  return layout.chunk_counts.needing_resync == 0 && !has_stale_mirror(layout) &&
         !has_sweep(layout, Sweep::Kind::kRecheck) && !has_content_sweep(layout);
}

bool is_file_protected(const FileLayout& layout) {
  return is_file_synchronized(layout) && layout.chunk_counts.lost == 0 && layout.chunk_counts.exposed == 0 &&
         (has_redundancy(layout) || layout.chunk_counts.total == 0);
}

std::optional<QueueClass> get_queue_class(const FileLayout& layout) {
  if (layout.chunk_counts.exposed > 0) return QueueClass::kExposed;
  if (layout.chunk_counts.needing_repair > 0 || layout.chunk_counts.needing_separation > 0 ||
      !layout.sweeps.empty() || !is_file_synchronized(layout)) {
    return QueueClass::kRedundant;
  }
  return std::nullopt;
}

uint64_t get_allocated_bytes(const FileLayout& layout) {
  if (layout.is_receiving_chunks) return layout.size;
  const ChunkCounts& counts = layout.chunk_counts;
  return std::min(layout.size, counts.total * kChunkSize - counts.hole_block_count * kAllocationBlockSize);
}

uint64_t get_mirror_bytes(const Mirror& mirror, uint64_t byte_count) {
  if (mirror.kind == MirrorKind::kData || byte_count == 0) return byte_count;
  return divide_rounding_up(byte_count, get_unit_count(byte_count, mirror.geometry)) *
         mirror.geometry.parity_unit_count;
}

uint64_t get_redundancy_bytes(const FileLayout& layout, uint64_t byte_count) {
  uint64_t total_bytes = 0;
  for (const Mirror& mirror : layout.mirrors) {
    if (!is_mirror_nosync(layout, mirror)) total_bytes += get_mirror_bytes(mirror, byte_count);
  }
  return total_bytes - byte_count;
}

uint32_t get_required_domain_count(const FileLayout& layout, uint64_t byte_count) {
  uint32_t unit_count = 0;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync) continue;
    const Geometry geometry = get_mirror_geometry(layout, mirror.id);
    unit_count += get_unit_count(byte_count, geometry) + geometry.parity_unit_count;
  }
  return std::min(unit_count, get_required_domain_count(layout));
}

// Resync can always rewrite all copies of a chunk, narrowest first. journal/102-placement-dead-ends.md
// derives the number of domains with which that succeeds.
uint32_t get_required_domain_count(const FileLayout& layout) {
  uint32_t unstriped_mirror_count = 0;
  uint32_t max_stripe_width = 0;
  std::vector<uint32_t> unit_counts;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData) continue;
    const Geometry geometry = get_mirror_geometry(layout, mirror.id);
    if (geometry.data_unit_count > 1)
      unit_counts.push_back(geometry.data_unit_count);
    else
      ++unstriped_mirror_count;
    max_stripe_width = std::max(max_stripe_width, geometry.data_unit_count + geometry.parity_unit_count);
  }
  std::ranges::sort(unit_counts);
  uint32_t shared_domain_count = 0;
  for (size_t index = 0; index < unit_counts.size(); ++index) {
    shared_domain_count = std::max(
        shared_domain_count, count_stripe_domains(unit_counts[index], std::span(unit_counts).first(index)));
  }
  // An unstriped chunk shares bytes with every data unit of a stripe, so it needs a domain of its own.
  return std::max(max_stripe_width, unstriped_mirror_count + shared_domain_count);
}

bool has_sweep(const FileLayout& layout, Sweep::Kind kind) {
  return std::ranges::count(layout.sweeps, kind, &Sweep::kind) > 0;
}

void begin_chunk_change(const FileLayout& layout, Chunk& chunk, Generation generation) {
  // A sweep that was pending when a snapshot was taken is a part of that snapshot.
  const auto is_first_change_after = [&](const std::optional<RetainedSnapshot>& snapshot) {
    return snapshot && chunk.generation <= snapshot->generation && snapshot->generation < generation;
  };
  if (is_first_change_after(layout.retained_snapshot)) {
    for (const ChunkCopy& copy : chunk.copies) {
      if (!copy.layers.empty() && is_in_snapshot(*layout.retained_snapshot, copy.mirror_id)) {
        chunk.retained_copies.push_back(copy);
      }
    }
  }
  if (is_first_change_after(layout.candidate_snapshot)) {
    chunk.candidate_copies = chunk.copies;
    chunk.candidate_generation = layout.candidate_snapshot->generation;
  }
  chunk.generation = generation;
}

void normalize_chunk(const FileLayout& layout, Chunk& chunk) {
  mark_omitted_bytes(chunk);
  resolve_candidate_copies(layout, chunk);
  drop_removed_mirrors(layout, chunk);
  for (const Sweep& sweep : layout.sweeps) {
    if (sweep.kind == Sweep::Kind::kZero) apply_zero_sweep(layout, sweep, chunk);
    if (sweep.kind == Sweep::Kind::kRestore) apply_restore_sweep(layout, sweep, chunk);
  }
}

}  // namespace ridge
