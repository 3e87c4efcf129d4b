#include "layout/restore.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "layout/health.h"

namespace ridge {

Status check_restore_finished(const FileLayout& layout) {
  if (!has_sweep(layout, Sweep::Kind::kRestore)) return {};
  return make_error(ErrorCode::kRefused,
                    "a restore of the file is still being applied; run 'ridge resync wait' first");
}

Result<std::vector<MirrorId>> list_restored_mirrors(const FileLayout& layout) {
  RIDGE_TRY(check_restore_finished(layout));
  const std::optional<RetainedSnapshot>& snapshot = layout.retained_snapshot;
  if (!snapshot) {
    return make_error(ErrorCode::kRefused,
                      "no earlier protected contents are retained; overwrite or delete the file");
  }
  std::vector<MirrorId> mirror_ids = snapshot->mirror_ids;
  std::erase_if(mirror_ids, [&](MirrorId mirror_id) { return find_mirror(layout, mirror_id)->is_nosync; });
  if (!mirror_ids.empty()) return mirror_ids;
  return make_error(ErrorCode::kRefused, "only nosync mirror {} retains generation {}; clear the flag first",
                    snapshot->mirror_ids.front(), snapshot->generation);
}

Status check_retained_chunk(Generation snapshot_generation, std::span<const MirrorId> mirror_ids, Chunk chunk,
                            const ClusterMap& map) {
  if (chunk.generation > snapshot_generation) {
    const Generation first_generation = chunk.generation + 1;
    chunk = restore_chunk(std::move(chunk), mirror_ids, first_generation);
  }
  const RangeList lost_ranges = find_lost_ranges(chunk, map);
  if (lost_ranges.empty()) return {};
  return make_error(ErrorCode::kRefused, "retained generation {} has lost bytes {} of chunk {}",
                    snapshot_generation, format_ranges(lost_ranges), chunk.index);
}

Chunk restore_chunk(Chunk chunk, std::span<const MirrorId> mirror_ids, Generation first_generation) {
  std::vector<ChunkCopy> copies;
  for (const MirrorId mirror_id : mirror_ids) {
    const auto retained_copy = std::ranges::find(chunk.retained_copies, mirror_id, &ChunkCopy::mirror_id);
    copies.push_back(retained_copy == chunk.retained_copies.end() ? ChunkCopy{.mirror_id = mirror_id}
                                                                  : *retained_copy);
  }
  replace_copies(chunk, std::move(copies), first_generation);
  return chunk;
}

void replace_copies(Chunk& chunk, std::vector<ChunkCopy> copies, Generation first_generation) {
  absl::btree_map<Generation, Generation> new_generations;
  for (const ChunkCopy& copy : copies) {
    new_generations.try_emplace(copy.generation);
    for (const Layer& layer : copy.layers) new_generations.try_emplace(layer.generation);
  }
  for (auto& [old_generation, new_generation] : new_generations) new_generation = first_generation++;
  chunk.generation = new_generations.rbegin()->second;
  if (chunk.padded_generation != 0) chunk.padded_generation = chunk.generation;
  for (ChunkCopy& copy : copies) {
    copy.generation = chunk.generation;
    for (Layer& layer : copy.layers) layer.generation = new_generations.at(layer.generation);
    ChunkCopy& old_copy = get_or_add_copy(chunk, copy.mirror_id);
    old_copy = std::move(copy);
  }
}

}  // namespace ridge
