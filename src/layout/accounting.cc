#include "layout/accounting.h"

#include <algorithm>

#include "layout/editor.h"
#include "layout/overlap.h"

namespace ridge {
namespace {

template <typename... Arguments>
Error make_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kCorrupt, format, std::forward<Arguments>(arguments)...);
}

Status check_copy(const FileLayout& layout, const Chunk& chunk, const ChunkCopy& copy) {
  ChunkCopy pruned_copy = copy;
  prune_layers(pruned_copy);
  if (!is_valid_range_list(copy.data_ranges) || pruned_copy != copy || copy.generation > chunk.generation ||
      !std::ranges::is_sorted(copy.layers, {}, &Layer::generation) ||
      (!copy.layers.empty() && copy.layers.back().generation > copy.generation)) {
    return make_violation("the layers of mirror {} do not match its ranges or generation {}", copy.mirror_id,
                          copy.generation);
  }
  // A failed save is marked in one copy, and no other can reach its generation.
  for (const Layer& layer : copy.layers) {
    const auto has_layer_bytes = [&](const ChunkCopy& other) {
      return &other != &copy && other.generation >= layer.generation;
    };
    if (copy.generation == chunk.generation && layer.units == BlobList{kUnsavedBlob} &&
        std::ranges::any_of(chunk.copies, has_layer_bytes)) {
      return make_violation("mirror {} lacks bytes {} of generation {}", copy.mirror_id,
                            format_ranges(layer.ranges), layer.generation);
    }
  }
  const Mirror* parity_mirror = find_parity_mirror(layout, copy.mirror_id);
  for (const Layer& layer : copy.layers) {
    RIDGE_TRY(validate_layer(layer));
    if (layer.parity && (parity_mirror == nullptr || parity_mirror->id != layer.parity->mirror_id ||
                         parity_mirror->geometry.parity_unit_count != layer.parity->units.size())) {
      return make_violation("a layer of mirror {} has parity of another mirror or geometry", copy.mirror_id);
    }
  }
  return {};
}

Status check_chunk(const FileLayout& layout, Chunk chunk, const ClusterMap& map) {
  normalize_chunk(layout, chunk);
  if (chunk.generation > layout.data_generation) {
    return make_violation("generation {} is above the file's generation {}", chunk.generation,
                          layout.data_generation);
  }
  for (const ChunkCopy& copy : chunk.copies) RIDGE_TRY(check_copy(layout, chunk, copy));
  const ChunkFlags flags = derive_chunk_flags(layout, chunk, map);
  for (const Mirror& mirror : layout.mirrors) {
    if (is_mirror_current(layout, mirror) && std::ranges::count(flags.current_mirror_ids, mirror.id) == 0) {
      return make_violation("mirror {} is reported as current but does not hold generation {}", mirror.id,
                            chunk.generation);
    }
  }
  const RangeList& data_ranges = get_current_copy(chunk).data_ranges;
  if (!data_ranges.empty() && get_chunk_range(chunk.index).begin + data_ranges.back().end > layout.size) {
    return make_violation("it has data past the file's size {}", layout.size);
  }
  // A misplaced blob on a failed target does not count, so the stored flags may lag behind the map.
  if (is_file_synchronized(layout) && !chunk.flags.is_degraded &&
      violates_placement_rule(layout, chunk, map)) {
    return make_violation("the file is reported as synchronized but the chunk is misplaced");
  }
  return {};
}

}  // namespace

void account_chunk(FileLayout& layout, const Chunk& chunk, int sign) {
  const ChunkFlags& flags = chunk.flags;
  const auto update_counter = [sign](uint64_t& counter, bool is_counted) {
    if (is_counted) counter += static_cast<uint64_t>(sign);
  };
  ChunkCounts& counts = layout.chunk_counts;
  update_counter(counts.total, true);
  update_counter(counts.needing_resync, flags.needs_resync);
  update_counter(counts.needing_repair, flags.needs_repair);
  update_counter(counts.needing_separation, flags.needs_separation);
  update_counter(counts.exposed, flags.is_exposed);
  update_counter(counts.degraded, flags.is_degraded);
  update_counter(counts.lost, flags.is_lost);
  counts.hole_block_count += static_cast<uint64_t>(sign) * flags.hole_block_count;
  if (const auto& candidate = layout.candidate_snapshot) {
    update_counter(layout.unprotected_candidate_chunk_count, chunk.generation <= candidate->generation
                                                                 ? flags.needs_resync
                                                                 : flags.is_candidate_unprotected);
  }
  for (Mirror& mirror : layout.mirrors) {
    update_counter(mirror.current_chunk_count, std::ranges::count(flags.current_mirror_ids, mirror.id) > 0);
  }
}

FileLayout clear_chunk_counters(FileLayout layout) {
  layout.chunk_counts = {};
  layout.unprotected_candidate_chunk_count = 0;
  for (Mirror& mirror : layout.mirrors) mirror.current_chunk_count = 0;
  return layout;
}

Status check_primary_mirror(const FileLayout& layout) {
  const auto can_be_primary = [&](const Mirror& mirror) {
    return mirror.kind == MirrorKind::kData && get_mirror_state(layout, mirror) == MirrorState::kInSync;
  };
  if (std::ranges::any_of(layout.mirrors, can_be_primary)) return {};
  return make_violation("no writable data mirror holds generation {}", layout.data_generation);
}

Status check_current_copy(const Chunk& chunk) {
  if (std::ranges::count(chunk.copies, chunk.generation, &ChunkCopy::generation) > 0) return {};
  return make_violation("chunk {} has no copy of generation {}", chunk.index, chunk.generation);
}

Status check_chunks(const FileLayout& layout, std::span<const Chunk> chunks, const ClusterMap& map,
                    FileLayout& recounted_layout) {
  RIDGE_TRY(check_primary_mirror(layout));
  for (const Chunk& chunk : chunks) account_chunk(recounted_layout, chunk, 1);
  for (const Chunk& chunk : chunks) {
    if (const Status status = check_chunk(layout, chunk, map); !status) {
      return add_context(status.error(), fmt::format("chunk {}", chunk.index));
    }
  }
  return {};
}

Status check_chunk_counters(const FileLayout& layout, const FileLayout& recounted_layout) {
  if (recounted_layout == layout) return {};
  return make_violation("the counters for {} chunks do not match the {} stored chunks",
                        layout.chunk_counts.total, recounted_layout.chunk_counts.total);
}

Status check_layout_invariants(const FileLayout& layout, std::span<const Chunk> chunks,
                               const ClusterMap& map) {
  FileLayout recounted_layout = clear_chunk_counters(layout);
  RIDGE_TRY(check_chunks(layout, chunks, map, recounted_layout));
  return check_chunk_counters(layout, recounted_layout);
}

}  // namespace ridge
