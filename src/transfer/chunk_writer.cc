#include "transfer/chunk_writer.h"

#include "runtime/task_group.h"

namespace ridge {
namespace {

// Long enough for every storage server to restart.
constexpr Duration kRetryPeriod = 60s;

// Returns the primary mirror, then the other data mirrors that the write brings up to date.
std::vector<MirrorId> list_written_mirrors(const FileLayout& layout, bool is_immediate) {
  std::vector<MirrorId> mirror_ids{get_primary_mirror(layout).id};
  for (const Mirror& mirror : layout.mirrors) {
    if (is_immediate && mirror.kind == MirrorKind::kData && !mirror.is_nosync &&
        mirror.id != mirror_ids.front()) {
      mirror_ids.push_back(mirror.id);
    }
  }
  return mirror_ids;
}

// True for a large record, and for the part of a record that a chunk boundary has cut off.
bool is_likely_tile(const FileLayout& layout, const ChunkData& chunk_data) {
  return allows_tiled_copies(layout) && (chunk_data.data.size() >= kChunkSize / kMaxTileCount ||
                                         (chunk_data.index > 0 && chunk_data.ranges.front().begin == 0) ||
                                         chunk_data.ranges.back().end == kChunkSize);
}

}  // namespace

Task<Result<ChunkWrite>> ChunkWriter::write_chunk(const FileLayout& layout, ChunkData chunk_data,
                                                  BlobIdSource& blob_ids) {
  const uint64_t byte_count = chunk_data.data.size();
  const bool is_immediate = chunk_data.is_whole_chunk && (layout.sync_mode == SyncMode::kImmediate ||
                                                          byte_count < shape_.immediate_below_bytes ||
                                                          byte_count > shape_.immediate_above_bytes);
  // Any other patch is one blob, because resync will fold it.
  const bool is_striped = is_immediate || (byte_count >= shape_.unstriped_below_bytes &&
                                           (chunk_data.is_whole_chunk || is_likely_tile(layout, chunk_data)));
  const std::vector<MirrorId> mirror_ids = list_written_mirrors(layout, is_immediate);
  const StoreOptions options{.redundancy_bytes = is_immediate ? 0 : get_redundancy_bytes(layout, byte_count),
                             .allows_weak_placement = true,
                             .retry_period = kRetryPeriod};
  ChunkWrite write{.index = chunk_data.index, .extra_layers = std::vector<Layer>(mirror_ids.size() - 1)};
  ChunkPlacement placement;
  std::vector<Task<Status>> stores;
  for (const MirrorId mirror_id : mirror_ids) {
    Layer& layer = stores.empty() ? write.layer : write.extra_layers[stores.size() - 1];
    const Geometry geometry = is_striped ? get_mirror_geometry(layout, mirror_id) : Geometry{};
    layer = make_layer_shape(0, chunk_data.ranges, geometry);
    if (is_immediate && geometry.has_parity()) {
      add_parity_shape(layer, find_parity_mirror(layout, mirror_id)->id, geometry.parity_unit_count);
    }
    stores.push_back(blob_writer_.store_units(encode_layer(mirror_id, layer, chunk_data.data), placement,
                                              blob_ids, options));
  }
  for (const Status& status : co_await when_all(std::move(stores))) {
    if (status.has_error_code(ErrorCode::kRefused)) {
      co_return make_error(ErrorCode::kUnreachable,
                           "no storage server is up and writable; see 'ridge server list'");
    }
    RIDGE_CO_TRY(status);
  }
  co_return write;
}

}  // namespace ridge
