#include "layout/earlier_contents.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "layout/layer_ranges.h"
#include "layout/sources.h"

namespace ridge {
namespace {

// Returns the offsets that a read of the present contents may take from `copy`.
RangeList get_present_ranges(std::span<const SourceGroup> groups, const ChunkCopy& copy) {
  RangeList ranges;
  for (const SourceGroup& group : groups) {
    if (std::ranges::count(group.copies, &copy) > 0) ranges = unite_ranges(ranges, group.ranges);
  }
  return intersect_ranges(ranges, copy.data_ranges);
}

MaskedLayer make_masked_layer(const Layer& layer, const RangeList& visible_ranges) {
  return {{.ranges = {{0, count_bytes(layer.ranges)}},
           .unit_size = layer.unit_size,
           .units = layer.units,
           .parity = layer.parity},
          pack_ranges(layer.ranges, visible_ranges)};
}

void replace_checksums(std::span<const ReadCapability> capabilities, Layer& layer) {
  const uint32_t token_checksum = compute_checksum(find_mask_token(capabilities, layer));
  visit_blobs(layer, [&](BlobRef& blob) {
    if (blob != kUnsavedBlob && find_capability(capabilities, blob.blob_id) == 0)
      blob.checksum = token_checksum;
  });
  if (layer.parity) layer.parity->unit_set_id = get_unit_set_id(layer);
}

}  // namespace

void redact_earlier_contents(Chunk& chunk, absl::FunctionRef<uint64_t(BlobId)> issue_capability,
                             absl::FunctionRef<std::string(const MaskedLayer&)> issue_token) {
  const std::vector<SourceGroup> groups = group_by_sources(chunk, {{0, kChunkSize}});
  for (const ChunkCopy& copy : chunk.copies) {
    const std::vector<RangeList> visible_ranges =
        list_visible_ranges(copy.layers, get_present_ranges(groups, copy));
    for (size_t index = 0; index < copy.layers.size(); ++index) {
      const Layer& layer = copy.layers[index];
      if (count_bytes(visible_ranges[index]) == count_bytes(layer.ranges) ||
          RIDGE_IS_BUG_PLANTED("earlier-bytes-not-masked")) {
        visit_blobs(layer, [&](const BlobRef& blob) {
          chunk.capabilities.push_back({blob.blob_id, issue_capability(blob.blob_id)});
        });
      } else {
        chunk.capabilities.push_back(
            {layer.units.front().blob_id, 0, issue_token(make_masked_layer(layer, visible_ranges[index]))});
      }
    }
  }
  std::ranges::sort(chunk.capabilities, {}, &ReadCapability::blob_id);
  visit_layers(chunk, [&](Layer& layer) { replace_checksums(chunk.capabilities, layer); });
}

ByteChain apply_mask(const MaskedLayer& mask, size_t unit_index, uint64_t offset, const ByteChain& data) {
  const uint64_t begin = unit_index * mask.layer.unit_size + offset;
  ByteChain masked_data;
  for (const ByteRange range : intersect_ranges(mask.visible_ranges, {{begin, begin + data.size()}})) {
    masked_data.append_zeros(range.begin - begin - masked_data.size());
    masked_data.append(data.slice(range.begin - begin, range.size()));
  }
  masked_data.append_zeros(data.size() - masked_data.size());
  return masked_data;
}

}  // namespace ridge
