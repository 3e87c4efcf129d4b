#include "unit/layout/fake_file.h"

#include <algorithm>

#include "base/assertion.h"
#include "layout/health.h"
#include "layout/placement.h"
#include "layout/sources.h"

namespace ridge {
namespace {

constexpr uint64_t kCellsPerChunk = kChunkSize / kCellSize;

void add_parity(Layer& layer, MirrorId mirror_id, size_t unit_count) {
  layer.parity = {mirror_id, get_unit_set_id(layer),
                  BlobList(unit_count, {.checksum = layer.units.front().checksum})};
}

}  // namespace

ClusterMap make_test_map(uint32_t target_count) {
  ClusterMap map;
  for (uint32_t id = 1; id <= target_count; ++id) {
    map.targets.push_back({.id = TargetId{id}, .server_id = ServerId{id}, .domain_id = DomainId{id}});
  }
  return map;
}

std::vector<const TargetInfo*> FakeDisks::list_candidates() {
  std::vector<const TargetInfo*> targets;
  for (const TargetInfo& target : map.targets) {
    if (is_target_writable(target)) targets.push_back(&target);
  }
  std::ranges::shuffle(targets, random);
  return targets;
}

void FakeDisks::fill_layer(Layer& layer, const Cells& cells) {
  for (BlobRef& unit : layer.units) unit.checksum = static_cast<uint32_t>(contents_.size());
  contents_.push_back(cells);
}

bool FakeDisks::place_units(ChunkPlacement& placement, MirrorId mirror_id, Layer& layer, size_t first_index,
                            size_t end_index) {
  std::vector<UnitSlot> slots;
  for (size_t index = first_index; index < end_index; ++index)
    slots.push_back(make_unit_slot(mirror_id, layer, index));
  const auto targets = placement.match_targets(slots, list_candidates());
  for (size_t index = 0; targets && index < slots.size(); ++index) {
    auto& blob = const_cast<BlobRef&>(get_unit(layer, first_index + index));
    blob = {(*targets)[index]->id, allocate_blob_id(), blob.checksum};
    placement.add_unit(slots[index], *(*targets)[index]);
  }
  return targets.has_value();
}

bool FakeDisks::add_redundancy(const FileLayout& layout, ChunkWrite& write) {
  ChunkPlacement placement;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync) continue;
    const Geometry geometry = get_mirror_geometry(layout, mirror.id);
    Layer layer = make_layer_shape(0, write.layer.ranges, geometry);
    for (BlobRef& unit : layer.units) unit.checksum = write.layer.units.front().checksum;
    if (geometry.has_parity()) add_parity(layer, {}, geometry.parity_unit_count);
    if (!place_units(placement, mirror.id, layer, 0, get_stripe_width(layer))) return false;
    (mirror.id == get_primary_mirror(layout).id ? write.layer : write.extra_layers.emplace_back()) =
        std::move(layer);
  }
  return true;
}

ChunkWrite FakeDisks::make_write(const Cells& cells, Geometry geometry) {
  RangeList ranges;
  for (const auto& [cell, value] : cells) {
    append_range(ranges, {cell % kCellsPerChunk * kCellSize, (cell % kCellsPerChunk + 1) * kCellSize});
  }
  Layer layer = make_layer_shape(0, ranges, geometry);
  fill_layer(layer, cells);
  const std::vector<const TargetInfo*> candidates = list_candidates();
  for (size_t index = 0; index < layer.units.size(); ++index) {
    layer.units[index].target_id = candidates[index % candidates.size()]->id;
    layer.units[index].blob_id = allocate_blob_id();
  }
  return {.index = cells.begin()->first / kCellsPerChunk, .layer = std::move(layer)};
}

ResyncResult FakeDisks::run_plan(const Chunk& chunk, const ResyncPlan& plan) {
  if (auto result = resync_without_data(chunk, plan)) return *result;
  ResyncResult result{.chunk_index = chunk.index, .chunk_generation = chunk.generation, .patch = plan.patch};
  ChunkPlacement placement(chunk, plan, map);

  for (const BlobId blob_id : plan.replaced_blob_ids) {
    auto [mirror_id, layer, unit_index] = locate_blob(chunk, blob_id).front();
    Layer moved_layer = *layer;
    if (place_units(placement, mirror_id, moved_layer, unit_index, unit_index + 1)) {
      result.replacements.push_back({blob_id, get_unit(moved_layer, unit_index)});
    }
  }
  const ChunkCopy& source = get_current_copy(chunk);
  for (CopyResult& copy : list_planned_copies(chunk, plan)) {
    if (copy.layer) {
      Layer& layer = *copy.layer;
      const std::optional<Parity> shape = layer.parity;
      if (copy.has_new_data) fill_layer(layer, read_copy(chunk.index, source));
      if (shape) add_parity(layer, shape->mirror_id, shape->units.size());
      if (!place_units(placement, copy.mirror_id, layer, get_first_new_unit(copy), get_stripe_width(layer))) {
        if (!plan.is_atomic) continue;
        result.copies.clear();
        break;
      }
    }
    result.copies.push_back(std::move(copy));
  }
  return result;
}

Cells FakeDisks::read_copy(ChunkIndex index, const ChunkCopy& copy, const RangeList& ranges) const {
  Cells cells;
  for (const Extent& extent : resolve_extents(copy, ranges)) {
    if (extent.layer == nullptr) continue;
    const Cells& layer_cells = contents_[extent.layer->units[extent.unit_index].checksum];
    for (uint64_t cell = extent.range.begin / kCellSize; cell * kCellSize < extent.range.end; ++cell) {
      cells[index * kCellsPerChunk + cell] = layer_cells.at(index * kCellsPerChunk + cell);
    }
  }
  return cells;
}

bool FakeDisks::has_matching_parity(const Layer& layer) const {
  return !layer.parity ||
         contents_[layer.parity->units.front().checksum] == contents_[layer.units.front().checksum];
}

Status FakeFile::write(const Cells& cells, bool should_truncate, bool has_redundancy) {
  std::map<ChunkIndex, Cells> cells_by_chunk;
  for (const auto& [cell, value] : cells) cells_by_chunk[cell / kCellsPerChunk][cell] = value;
  FileWrite file_write{.should_truncate = should_truncate};
  for (const auto& [index, chunk_cells] : cells_by_chunk) {
    file_write.chunks.push_back(
        disks.make_write(chunk_cells, get_mirror_geometry(layout, get_primary_mirror(layout).id)));
    if (has_redundancy && !disks.add_redundancy(layout, file_write.chunks.back()))
      return Error{ErrorCode::kRefused, "too few failure domains"};
  }
  return edit().apply_write(std::move(file_write));
}

std::vector<Chunk> FakeFile::get_normalized_chunks() const {
  std::vector<Chunk> chunks;
  for (const auto& [index, chunk] : store.chunks) normalize_chunk(layout, chunks.emplace_back(chunk));
  return chunks;
}

Cells FakeFile::read_mirror(MirrorId mirror_id) const {
  Cells cells;
  for (const Chunk& chunk : get_normalized_chunks()) {
    if (const ChunkCopy* copy = find_copy(chunk, mirror_id)) cells.merge(disks.read_copy(chunk.index, *copy));
  }
  return cells;
}

void FakeFile::resync(const ResyncScope& scope) {
  // Repair may need a second pass after a rewrite, and releasing a snapshot starts a sweep.
  for (int pass = 0; pass < 8; ++pass) {
    edit().run_sweeps(1000);
    for (const Chunk& chunk : get_normalized_chunks()) {
      const ResyncPlan plan = plan_resync(layout, chunk, disks.map, scope);
      if (!plan.empty())
        RIDGE_ASSERT(edit().apply_resync(FileLayout(layout), scope, disks.run_plan(chunk, plan)));
    }
    edit().advance_mirrors(scope);
    if (!get_queue_class(layout) && scope.only_mirror_ids.empty()) return;
  }
}

void FakeFile::set_target_state(TargetId target_id, TargetState state) {
  disks.map.targets[to_integer(target_id) - 1].state = state;
  for (const Chunk& chunk : get_normalized_chunks()) edit().recheck_chunk(chunk.index);
}

MirrorState FakeFile::get_state(uint32_t mirror_id) const {
  return get_mirror_state(layout, *find_mirror(layout, MirrorId{mirror_id}));
}

uint32_t FakeFile::get_fault_tolerance() const {
  uint32_t tolerance = get_nominal_fault_tolerance(layout);
  for (const Chunk& chunk : get_normalized_chunks()) {
    tolerance = std::min(tolerance, assess_chunk(layout, chunk, disks.map).fault_tolerance);
  }
  return tolerance;
}

}  // namespace ridge
