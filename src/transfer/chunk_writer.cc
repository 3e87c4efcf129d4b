#include "transfer/chunk_writer.h"

#include "base/simulation_hooks.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// Long enough for every storage server to restart.
constexpr Duration kRetryPeriod = 60s;

// True for a large record, and for the part of a record that a chunk boundary has cut off.
bool is_likely_tile(const FileLayout& layout, const ChunkData& chunk_data) {
  return allows_tiled_copies(layout) && (chunk_data.data.size() >= kChunkSize / kMaxTileCount ||
                                         (chunk_data.index > 0 && chunk_data.ranges.front().begin == 0) ||
                                         chunk_data.ranges.back().end == kChunkSize);
}

// Adds parity to `layer` if its mirror has parity.
void add_mirror_parity(const FileLayout& layout, MirrorId mirror_id, Layer& layer) {
  if (const Mirror* parity_mirror = find_parity_mirror(layout, mirror_id))
    add_parity_shape(layer, parity_mirror->id, parity_mirror->geometry.parity_unit_count);
}

Error explain_store_error(const Error& error) {
  if (error.code != ErrorCode::kRefused) return error;
  return {ErrorCode::kUnreachable, "no storage server is up and writable; see 'ridge server list'"};
}

}  // namespace

Task<Status> ChunkWriter::store_all_copies(const FileLayout& layout, const ByteChain& data,
                                           bool is_first_copy_stored, ChunkWrite& write,
                                           ChunkPlacement& placement, BlobIdSource& blob_ids,
                                           StoreOptions options) {
  const MirrorId primary_id = get_primary_mirror(layout).id;
  add_mirror_parity(layout, primary_id, write.layer);
  std::vector<Task<Status>> stores;
  if (!is_first_copy_stored || write.layer.parity) {
    std::vector<PendingUnit> units = encode_layer(primary_id, write.layer, data);
    if (is_first_copy_stored) units.erase(units.begin(), units.begin() + std::ssize(write.layer.units));
    stores.push_back(blob_writer_.store_units(std::move(units), placement, blob_ids, options));
  }
  // The pending units point into the layers.
  write.extra_layers.reserve(layout.mirrors.size());
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync || mirror.id == primary_id) continue;
    Layer& layer = write.extra_layers.emplace_back(
        make_layer_shape(0, write.layer.ranges, get_mirror_geometry(layout, mirror.id)));
    add_mirror_parity(layout, mirror.id, layer);
    stores.push_back(
        blob_writer_.store_units(encode_layer(mirror.id, layer, data), placement, blob_ids, options));
  }
  for (const Status& status : co_await when_all(std::move(stores))) RIDGE_CO_TRY(status);
  co_return {};
}

Task<Result<ChunkWrite>> ChunkWriter::write_chunk(const FileLayout& layout, ChunkData chunk_data,
                                                  BlobIdSource& blob_ids) {
  const uint64_t byte_count = chunk_data.data.size();
  const bool is_immediate = chunk_data.is_whole_chunk && (layout.sync_mode == SyncMode::kImmediate ||
                                                          byte_count < shape_.immediate_below_bytes ||
                                                          byte_count > shape_.immediate_above_bytes);
  // Any other patch is one blob, because resync will fold it.
  const bool is_striped = is_immediate || (byte_count >= shape_.unstriped_below_bytes &&
                                           (chunk_data.is_whole_chunk || is_likely_tile(layout, chunk_data)));
  const MirrorId primary_id = get_primary_mirror(layout).id;
  ChunkWrite write{
      .index = chunk_data.index,
      .layer = make_layer_shape(0, std::move(chunk_data.ranges),
                                is_striped ? get_mirror_geometry(layout, primary_id) : Geometry{})};
  ChunkPlacement placement;
  const StoreOptions options{.allows_weak_placement = true,
                             .retry_period = kRetryPeriod,
                             .domain_count = get_required_domain_count(layout, byte_count)};
  if (!is_immediate) {
    StoreOptions first_options = options;
    first_options.redundancy_bytes = get_redundancy_bytes(layout, byte_count);
    first_options.should_cache = first_options.redundancy_bytes > 0;
    const Result<PutBlobReply> reply = co_await blob_writer_.store_first_copy(
        encode_layer(primary_id, write.layer, chunk_data.data), placement, blob_ids, first_options);
    if (!reply) co_return explain_store_error(reply.error());
    if (!reply->is_deferral_refused) co_return write;
    RIDGE_RECORD_BRANCH("deferral of redundancy refused");
  }
  const Status status =
      co_await store_all_copies(layout, chunk_data.data, !is_immediate, write, placement, blob_ids, options);
  if (!status) co_return explain_store_error(status.error());
  co_return write;
}

}  // namespace ridge
