#include "transfer/chunk_writer.h"

#include <spdlog/spdlog.h>

#include "base/simulation_hooks.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

Status check_writable_domains(const ClusterMap& map, uint32_t required_count) {
  absl::InlinedVector<DomainId, 16> domain_ids;
  for (const TargetInfo& target : map.targets) {
    if (is_target_writable(target) && std::ranges::count(domain_ids, target.domain_id) == 0)
      domain_ids.push_back(target.domain_id);
    if (domain_ids.size() >= required_count) return {};
  }
  return make_error(ErrorCode::kRefused, "only {} are up and writable", domain_ids.size());
}

// Adds parity to `layer` if its mirror has parity.
void add_mirror_parity(const FileLayout& layout, MirrorId mirror_id, Layer& layer) {
  if (const Mirror* parity_mirror = find_parity_mirror(layout, mirror_id);
      parity_mirror != nullptr && !parity_mirror->is_nosync)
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
  std::vector<std::vector<PendingUnit>> stripes;
  if (!is_first_copy_stored || write.layer.parity) {
    std::vector<PendingUnit> units = encode_layer(primary_id, write.layer, data);
    if (is_first_copy_stored) units.erase(units.begin(), units.begin() + std::ssize(write.layer.units));
    stripes.push_back(std::move(units));
  }
  // The pending units point into the layers.
  write.extra_layers.reserve(layout.mirrors.size());
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync || mirror.id == primary_id) continue;
    Layer& layer = write.extra_layers.emplace_back(
        make_layer_shape(0, write.layer.ranges, get_mirror_geometry(layout, mirror.id)));
    add_mirror_parity(layout, mirror.id, layer);
    stripes.push_back(encode_layer(mirror.id, layer, data));
  }
  // get_required_domain_count() guarantees a placement only if the stripes with the fewest data units go
  // first.
  std::ranges::stable_sort(stripes, std::greater(),
                           [](const auto& units) { return units.front().data.size(); });
  std::vector<Task<Status>> stores;
  stores.reserve(stripes.size());
  for (std::vector<PendingUnit>& units : stripes)
    stores.push_back(blob_writer_.store_units(std::move(units), placement, blob_ids, options));
  for (const Status& status : co_await when_all(std::move(stores))) RIDGE_CO_TRY(status);
  co_return {};
}

// Stores all copies and parity by the placement rule, and waits for the failure domains that this needs.
Task<Status> ChunkWriter::store_protected(const FileLayout& layout, const ByteChain& data, ChunkWrite& write,
                                          BlobIdSource& blob_ids) {
  StoreOptions options{.domain_count = get_required_domain_count(layout, data.size())};
  const TimePoint deadline = get_time() + kStoreRetryPeriod;
  for (Backoff backoff(50ms, 500ms);; co_await backoff.wait()) {
    Status status = check_writable_domains(*connection_.get_map(), options.domain_count);
    if (status) {
      // All stripes are placed anew, because one may block another's failover.
      ChunkPlacement placement;
      options.retry_period = deadline - get_time();
      write.extra_layers.clear();
      status = co_await store_all_copies(layout, data, false, write, placement, blob_ids, options);
    }
    if (!status.has_error_code(ErrorCode::kRefused) && !status.has_error_code(ErrorCode::kUnreachable))
      co_return status;
    if (get_time() < deadline) continue;
    const Error error =
        make_error(ErrorCode::kUnreachable,
                   "immediate sync waited {} s for {} failure domains: {}; see 'ridge server list'",
                   to_seconds(kStoreRetryPeriod), options.domain_count, status.error().message);
    spdlog::error("{}", error.message);
    co_return error;
  }
}

Task<Result<ChunkWrite>> ChunkWriter::write_chunk(const FileLayout& layout, ChunkData chunk_data,
                                                  BlobIdSource& blob_ids) {
  const uint64_t byte_count = chunk_data.data.size();
  const bool is_immediate = layout.sync_mode == SyncMode::kImmediate ||
                            byte_count < shape_.immediate_below_bytes ||
                            byte_count > shape_.immediate_above_bytes;
  const bool is_striped = is_immediate || byte_count >= shape_.unstriped_below_bytes;
  const MirrorId primary_id = get_primary_mirror(layout).id;
  ChunkWrite write{
      .index = chunk_data.index,
      .layer = make_layer_shape(0, std::move(chunk_data.ranges),
                                is_striped ? get_mirror_geometry(layout, primary_id) : Geometry{})};
  if (layout.sync_mode == SyncMode::kImmediate) {
    RIDGE_CO_TRY(co_await store_protected(layout, chunk_data.data, write, blob_ids));
    co_return write;
  }
  ChunkPlacement placement;
  const StoreOptions options{.allows_weak_placement = true,
                             .retry_period = kStoreRetryPeriod,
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
