#include "layout/validation.h"

namespace ridge {
namespace {

bool are_ranges_in_chunk(const RangeList& ranges) {
  return is_valid_range_list(ranges) && (ranges.empty() || ranges.back().end <= kChunkSize);
}

Status validate_stored_copy(const ChunkCopy& copy) {
  if (!are_ranges_in_chunk(copy.data_ranges)) {
    return make_error(ErrorCode::kCorrupt,
                      "the data ranges {} of mirror {} are not sorted, separate ranges below {}",
                      format_ranges(copy.data_ranges), copy.mirror_id, kChunkSize);
  }
  for (const Layer& layer : copy.layers) RIDGE_TRY(validate_layer_shape(layer, kChunkSize));
  return {};
}

Status validate_stored_mirror(const FileLayout& layout, const Mirror& mirror) {
  if (mirror.kind == MirrorKind::kData) return {};
  if (mirror.kind != MirrorKind::kParity)
    return make_error(ErrorCode::kCorrupt, "mirror {} has the unknown kind {}", mirror.id, mirror.kind);
  const Mirror* source = find_mirror(layout, mirror.source_mirror_id);
  if (source == nullptr || source->kind != MirrorKind::kData || !mirror.geometry.has_parity()) {
    return make_error(ErrorCode::kCorrupt, "parity mirror {} lacks its data mirror {} or a geometry ({})",
                      mirror.id, mirror.source_mirror_id, format_geometry(mirror.geometry));
  }
  return validate_geometry(mirror.geometry);
}

}  // namespace

Status validate_layer_shape(const Layer& layer, size_t max_range_count) {
  if (layer.ranges.empty() || layer.ranges.size() > max_range_count || !are_ranges_in_chunk(layer.ranges)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "layer ranges {} are not 1 to {} sorted, separate ranges below {}",
                      format_ranges(layer.ranges), max_range_count, kChunkSize);
  }
  const uint64_t byte_count = count_bytes(layer.ranges);
  if (layer.units.empty() || layer.units.size() > kMaxDataUnitCount ||
      layer.unit_size != divide_rounding_up(byte_count, layer.units.size()) ||
      layer.units.size() != divide_rounding_up(byte_count, layer.unit_size)) {
    return make_error(ErrorCode::kInvalidArgument, "{} units of {} bytes do not fit a layer of {} bytes",
                      layer.units.size(), layer.unit_size, byte_count);
  }
  if (layer.parity && (layer.parity->units.empty() || layer.parity->units.size() > kMaxParityUnitCount)) {
    return make_error(ErrorCode::kInvalidArgument, "a layer has {} parity units instead of 1 to {}",
                      layer.parity->units.size(), kMaxParityUnitCount);
  }
  return {};
}

Status validate_stored_chunk(const Chunk& chunk, ChunkIndex index) {
  if (chunk.index != index)
    return make_error(ErrorCode::kCorrupt, "the record of chunk {} has the index {}", index, chunk.index);
  for (const auto* copies : {&chunk.copies, &chunk.retained_copies, &chunk.candidate_copies}) {
    for (const ChunkCopy& copy : *copies) RIDGE_TRY(validate_stored_copy(copy));
  }
  return {};
}

Status validate_stored_layout(const FileLayout& layout) {
  if (layout.size > kMaxFileSize)
    return make_error(ErrorCode::kCorrupt, "size {} is above the limit {}", layout.size, kMaxFileSize);
  for (const Mirror& mirror : layout.mirrors) RIDGE_TRY(validate_stored_mirror(layout, mirror));
  if (!layout.retained_snapshot && has_sweep(layout, Sweep::Kind::kRestore))
    return make_error(ErrorCode::kCorrupt, "a restore is pending without a retained snapshot");
  return {};
}

}  // namespace ridge
