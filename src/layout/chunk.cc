#include "layout/chunk.h"

#include <algorithm>
#include <ranges>

#include "base/assertion.h"
#include "base/checksum.h"
#include "base/key_encoding.h"
#include "layout/layer_ranges.h"
#include "layout/validation.h"

namespace ridge {

const ChunkCopy* find_copy(const Chunk& chunk, MirrorId mirror_id) {
  const auto copy = std::ranges::find(chunk.copies, mirror_id, &ChunkCopy::mirror_id);
  return copy == chunk.copies.end() ? nullptr : &*copy;
}

ChunkCopy* find_copy(Chunk& chunk, MirrorId mirror_id) {
  return const_cast<ChunkCopy*>(find_copy(std::as_const(chunk), mirror_id));
}

ChunkCopy& get_or_add_copy(Chunk& chunk, MirrorId mirror_id) {
  ChunkCopy* copy = find_copy(chunk, mirror_id);
  return copy != nullptr ? *copy : chunk.copies.emplace_back(ChunkCopy{.mirror_id = mirror_id});
}

uint64_t find_capability(std::span<const ReadCapability> capabilities, BlobId blob_id) {
  const auto match = std::ranges::lower_bound(capabilities, blob_id, {}, &ReadCapability::blob_id);
  return match != capabilities.end() && match->blob_id == blob_id ? match->value : 0;
}

std::string_view find_mask_token(std::span<const ReadCapability> capabilities, const Layer& layer) {
  const BlobId blob_id = layer.units.front().blob_id;
  const auto match = std::ranges::lower_bound(capabilities, blob_id, {}, &ReadCapability::blob_id);
  return match != capabilities.end() && match->blob_id == blob_id ? match->mask_token : std::string_view();
}

const ChunkCopy& get_current_copy(const Chunk& chunk) {
  // The copy with the most layers knows the most about which bytes are unchanged.
  const ChunkCopy* result = nullptr;
  for (const ChunkCopy& copy : chunk.copies) {
    if (copy.generation != chunk.generation) continue;
    if (result == nullptr || copy.layers.size() > result->layers.size()) result = &copy;
  }
  RIDGE_ASSERT(result != nullptr, "chunk {} has no copy of generation {}", chunk.index, chunk.generation);
  return *result;
}

const BlobRef& get_unit(const Layer& layer, size_t unit_index) {
  return unit_index < layer.units.size() ? layer.units[unit_index]
                                         : layer.parity->units[unit_index - layer.units.size()];
}

uint64_t get_unit_size(const Layer& layer, size_t unit_index) {
  return unit_index < layer.units.size() ? get_unit_range(layer, unit_index).size() : layer.unit_size;
}

ByteRange get_unit_range(const Layer& layer, size_t unit_index) {
  const uint64_t begin = unit_index * layer.unit_size;
  return {begin, std::min(begin + layer.unit_size, count_bytes(layer.ranges))};
}

uint64_t get_unit_set_id(const Layer& layer) {
  uint32_t checksum = 0;
  for (const BlobRef& unit : layer.units) checksum = compute_checksum(make_key(unit.checksum), checksum);
  // The length is at most 2^23 and the unit count at most 32, so both fit beside the checksum.
  return uint64_t{checksum} << 32 | count_bytes(layer.ranges) << 8 | layer.units.size();
}

RangeList get_unit_offsets(const Layer& layer, size_t unit_index) {
  return unpack_range(layer.ranges, get_unit_range(layer, unit_index));
}

Layer make_layer_shape(Generation generation, RangeList ranges, Geometry geometry) {
  const uint64_t byte_count = count_bytes(ranges);
  const uint32_t unit_count = get_unit_count(byte_count, geometry);
  return {.generation = generation,
          .ranges = std::move(ranges),
          .unit_size = static_cast<uint32_t>(divide_rounding_up(byte_count, unit_count)),
          .units = BlobList(unit_count)};
}

std::vector<Layer> make_unsaved_layers(Generation generation, const RangeList& ranges) {
  std::vector<Layer> layers;
  for (size_t first = 0; first < ranges.size(); first += kMaxLayerRangeCount) {
    const size_t end = std::min(ranges.size(), first + kMaxLayerRangeCount);
    layers.push_back(make_layer_shape(generation, {ranges.begin() + first, ranges.begin() + end}, {}));
    layers.back().units = {kUnsavedBlob};
  }
  return layers;
}

// All holes below kAllocationBlockSize are filled if that adds at most half of the data.
RangeList get_folded_ranges(const ChunkCopy& copy) {
  // A smaller hole takes more space in the chunk's record than its zeros do in a blob.
  constexpr uint64_t kMinHoleSize = 16;
  RangeList ranges = fill_gaps(copy.data_ranges, kAllocationBlockSize);
  if (2 * count_bytes(ranges) <= 3 * count_bytes(copy.data_ranges)) return ranges;
  ranges = fill_gaps(copy.data_ranges, kMinHoleSize);
  if (ranges.size() <= kMaxLayerRangeCount) return ranges;
  std::vector<ByteRange> holes;
  for (size_t index = 1; index < ranges.size(); ++index)
    holes.push_back({ranges[index - 1].end, ranges[index].begin});
  std::ranges::stable_sort(holes, {}, &ByteRange::size);
  holes.resize(ranges.size() - kMaxLayerRangeCount);
  std::ranges::sort(holes, {}, &ByteRange::begin);
  return unite_ranges(ranges, {holes.begin(), holes.end()});
}

bool is_copy_folded(const ChunkCopy& copy) {
  return copy.layers.empty() ||
         (copy.layers.size() == 1 && copy.layers.front().generation == copy.generation);
}

bool is_copy_filled_once(const ChunkCopy& copy) {
  if (count_bytes(copy.data_ranges) != kChunkSize) return false;
  uint64_t written_bytes = 0;
  for (const Layer& layer : copy.layers) written_bytes += count_bytes(layer.ranges);
  return written_bytes == kChunkSize;
}

bool has_complete_parity(const ChunkCopy& copy) {
  return std::ranges::all_of(copy.layers, [](const Layer& layer) { return layer.parity.has_value(); });
}

uint32_t count_allocated_blocks(const ChunkCopy& copy) {
  uint64_t block_count = 0;
  uint64_t end_block = 0;
  for (const ByteRange range : copy.data_ranges) {
    const uint64_t first_block = std::max(end_block, range.begin / kAllocationBlockSize);
    end_block = divide_rounding_up(range.end, kAllocationBlockSize);
    block_count += end_block - first_block;
  }
  return static_cast<uint32_t>(block_count);
}

Chunk get_candidate_version(const Chunk& chunk) {
  return {
      .index = chunk.index,
      .generation = std::ranges::max_element(chunk.candidate_copies, {}, &ChunkCopy::generation)->generation,
      .created_generation = chunk.created_generation,
      .copies = chunk.candidate_copies};
}

void prune_layers(ChunkCopy& copy) {
  const std::vector<RangeList> visible_ranges = list_visible_ranges(copy.layers, copy.data_ranges);
  uint64_t visible_bytes = 0;
  for (size_t index = 0; index < copy.layers.size(); ++index) {
    visible_bytes += count_bytes(visible_ranges[index]);
    if (visible_ranges[index].empty()) copy.layers[index].ranges.clear();
  }
  std::erase_if(copy.layers, [](const Layer& layer) { return layer.ranges.empty(); });
  if (visible_bytes < count_bytes(copy.data_ranges))
    copy.data_ranges = intersect_ranges(copy.data_ranges, unite_layer_ranges(copy.layers));
}

Status validate_layer(const Layer& layer) {
  RIDGE_TRY(validate_layer_shape(layer, kMaxLayerRangeCount));
  if (layer.parity && layer.parity->unit_set_id != get_unit_set_id(layer)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} parity units for unit set {:x} do not belong to a layer with unit set {:x}",
                      layer.parity->units.size(), layer.parity->unit_set_id, get_unit_set_id(layer));
  }
  return {};
}

std::vector<SizedBlob> list_blobs(const Chunk& chunk) {
  std::vector<SizedBlob> blobs;
  visit_layers(chunk, [&](const Layer& layer) {
    visit_layer_blobs(layer, [&](const BlobRef& blob, uint64_t size) {
      if (blob != kUnsavedBlob) blobs.push_back({blob, size});
    });
  });
  const auto get_id = [](const SizedBlob& sized_blob) { return sized_blob.blob.blob_id; };
  std::ranges::sort(blobs, {}, get_id);
  blobs.erase(std::ranges::unique(blobs, {}, get_id).begin(), blobs.end());
  return blobs;
}

std::vector<BlobRef> list_mirror_blobs(const Chunk& chunk, MirrorId mirror_id) {
  std::vector<BlobRef> blobs;
  for (const ChunkCopy& copy : chunk.copies) {
    for (const Layer& layer : copy.layers) {
      if (copy.mirror_id == mirror_id) blobs.insert(blobs.end(), layer.units.begin(), layer.units.end());
      if (layer.parity && layer.parity->mirror_id == mirror_id) {
        blobs.insert(blobs.end(), layer.parity->units.begin(), layer.parity->units.end());
      }
    }
  }
  return blobs;
}

}  // namespace ridge
