#include "transfer/chunk_writer.h"

#include <spdlog/spdlog.h>

#include "base/allocation_failure.h"
#include "base/simulation_hooks.h"
#include "layout/health.h"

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
  const Mirror* parity_mirror = find_parity_mirror(layout, mirror_id);
  if (parity_mirror != nullptr && !parity_mirror->is_nosync)
    add_parity_shape(layer, parity_mirror->id, parity_mirror->geometry.parity_unit_count);
}

// Returns the disk space that resync may add for `layer`. A chunk with several layers of many ranges gets
// padding.
uint64_t estimate_deferred_bytes(const FileLayout& layout, const Layer& layer, const ClusterMap& map) {
  const uint64_t data_bytes = count_bytes(layer.ranges);
  const uint64_t padded_bytes = count_bytes(fill_gaps(layer.ranges, kChunkSize / kMaxLayerRangeCount));
  const uint64_t blob_count = get_required_domain_count(layout, padded_bytes);
  uint64_t byte_count = get_redundancy_bytes(layout, padded_bytes) + padded_bytes - data_bytes +
                        kBlobOverheadBytes * blob_count;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind == MirrorKind::kData && !mirror.is_nosync)
      byte_count = std::max(
          byte_count,
          get_index_reservation(map, mirror.pool_id, blob_count - std::min(blob_count, layer.units.size())));
  }
  return byte_count;
}

}  // namespace

StoreOptions ChunkUpload::make_store_options(const FileLayout& layout) {
  return {.needs_fingerprint = std::ranges::count(layout.mirrors, MirrorKind::kParity, &Mirror::kind) > 0,
          .receipts = &receipts_,
          .mirror_pools = mirror_pools_};
}

StoreOptions ChunkUpload::make_delayed_store_options(const FileLayout& layout, uint64_t byte_count) {
  StoreOptions options = make_store_options(layout);
  options.allows_weak_placement = true;
  options.retry_period = kStoreRetryPeriod;
  options.domain_count = get_required_domain_count(layout, byte_count);
  return options;
}

// Adds the parity and the further copies to `write_`, whose data units have their checksums. The first stripe
// is the parity of the first copy, and may be empty. Returns no stripe if the parity cannot be allocated.
Task<std::vector<ChunkUpload::Stripe>> ChunkUpload::encode_redundancy(const FileLayout& layout,
                                                                      ByteChain data) {
  const Layer* encoded_layer = &write_.layer;
  if (RIDGE_IS_FAULT_INJECTED("faulty-writer")) {
    std::string altered_data = data.to_string();
    altered_data[get_random_index(altered_data.size())] ^= 1;
    data = Bytes::take_string(std::move(altered_data));
    encoded_layer = nullptr;
  }
  write_.remove_redundancy();
  add_mirror_parity(layout, primary_id_, write_.layer);
  absl::InlinedVector<MirrorId, 2> mirror_ids;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind != MirrorKind::kData || mirror.is_nosync || mirror.id == primary_id_) continue;
    mirror_ids.push_back(mirror.id);
    write_.extra_layers.push_back(
        make_layer_shape(0, write_.layer.ranges, get_mirror_geometry(layout, mirror.id)));
    add_mirror_parity(layout, mirror.id, write_.extra_layers.back());
  }
  std::vector<Stripe> stripes(1 + mirror_ids.size());
  const auto encode_stripes = [&] {
    if (write_.layer.parity) stripes.front() = encode_parity(primary_id_, write_.layer, data);
    for (size_t index = 0; index < mirror_ids.size(); ++index)
      stripes[1 + index] = encode_layer(mirror_ids[index], write_.extra_layers[index], data, encoded_layer);
  };
  co_await run_bulk_work(write_.layer.parity ? data.size() : 0, [&] {
    if (!try_allocation(encode_stripes)) stripes.clear();
  });
  co_return stripes;
}

Task<Status> ChunkUpload::store_stripes(std::vector<Stripe> stripes, StoreOptions options) {
  std::erase_if(stripes, [](const Stripe& stripe) { return stripe.empty(); });
  BlobWriter& blob_writer = writer_.blob_writer;
  if (stripes.size() == 1)
    co_return co_await blob_writer.store_units(std::move(stripes.front()), placement_, blob_ids_, options);
  // get_required_domain_count() guarantees a placement only if the stripes with the fewest data units go
  // first.
  std::ranges::stable_sort(stripes, std::greater(),
                           [](const Stripe& stripe) { return stripe.front().data.size(); });
  std::vector<Task<Status>> stores;
  stores.reserve(stripes.size());
  for (Stripe& stripe : stripes)
    stores.push_back(blob_writer.store_units(std::move(stripe), placement_, blob_ids_, options));
  for (const Status& status : co_await when_all(std::move(stores))) RIDGE_CO_TRY(status);
  co_return {};
}

// `first_copy` has the data units that are not stored yet.
Task<Status> ChunkUpload::store_all_copies(const FileLayout& layout, const ByteChain& data, Stripe first_copy,
                                           StoreOptions options) {
  std::vector<Stripe> stripes = co_await encode_redundancy(layout, data);
  // Other transfers release their buffers meanwhile.
  const TimePoint deadline = get_time() + kStoreRetryPeriod;
  for (Backoff backoff(10ms, 500ms); stripes.empty();) {
    if (get_time() >= deadline) co_return make_allocation_error();
    co_await backoff.wait();
    stripes = co_await encode_redundancy(layout, data);
  }
  stripes.front().insert(stripes.front().begin(), first_copy.begin(), first_copy.end());
  RIDGE_CO_TRY(co_await store_stripes(std::move(stripes), options));
  is_redundancy_stored_ = true;
  co_return {};
}

// Stores all copies and parity by the placement rule, and waits for the failure domains that this needs.
Task<Status> ChunkUpload::store_protected(const FileLayout& layout, const ByteChain& data,
                                          Stripe first_copy) {
  StoreOptions options = make_store_options(layout);
  options.domain_count = get_required_domain_count(layout, data.size());
  options.can_place_again = true;
  RetryState retry_state;
  options.retry_period = kStoreRetryPeriod;
  options.retry_state = &retry_state;
  for (Backoff backoff(50ms, 500ms);; co_await backoff.wait()) {
    Status status = check_writable_domains(*writer_.connection.get_map(), options.domain_count);
    if (status) {
      // All stripes are placed anew, because one may block another's failover.
      placement_ = {};
      status = co_await store_all_copies(layout, data, first_copy, options);
      options.should_prefer_healthy = true;
    }
    if (!status.has_error_code(ErrorCode::kRefused) && !status.has_error_code(ErrorCode::kUnreachable))
      co_return status;
    if (get_time() < retry_state.start_time + kStoreRetryPeriod) continue;
    const Error error =
        make_error(ErrorCode::kUnreachable,
                   "immediate sync waited {} s for {} failure domains: {}; see 'ridge server list'",
                   to_seconds(kStoreRetryPeriod), options.domain_count, status.error().message);
    spdlog::error("{}", error.message);
    co_return error;
  }
}

Task<> ChunkUpload::start_background_store(const FileLayout& layout, const ByteChain& data) {
  auto charge = writer_.planner.charge_buffer(data.size(), get_redundancy_bytes(layout, data.size()));
  std::vector<Stripe> stripes = co_await encode_redundancy(layout, data);
  if (stripes.empty()) co_return;  // Resync adds the redundancy.
  background_task_.spawn(
      store_in_background(std::move(stripes), make_store_options(layout), std::move(charge)));
}

Task<> ChunkUpload::store_in_background(std::vector<Stripe> stripes, StoreOptions options,
                                        [[maybe_unused]] WritePlanner::BufferCharge charge) {
  // What cannot be placed at once is better left to the shard.
  is_redundancy_stored_ = (co_await store_stripes(std::move(stripes), options)).has_value();
  if (is_redundancy_stored_) write_.redundancy_mode = RedundancyMode::kOptional;
  background_task_ended_.notify_all();
}

Task<Status> ChunkUpload::store_delayed(const FileLayout& layout, const ByteChain& data, Stripe first_copy,
                                        RedundancyTiming timing) {
  WritePlanner& planner = writer_.planner;
  const uint64_t redundancy_bytes = get_redundancy_bytes(layout, data.size());
  const bool is_concurrent =
      timing == RedundancyTiming::kWithFirstCopy && planner.has_buffer_space(redundancy_bytes);
  StoreOptions options = make_delayed_store_options(layout, data.size());
  options.redundancy_bytes =
      redundancy_bytes > 0 ? estimate_deferred_bytes(layout, write_.layer, *writer_.connection.get_map()) : 0;
  options.redundancy_pool_ids = redundancy_pool_ids_;
  options.should_cache = !is_concurrent && redundancy_bytes > 0;
  const auto upload = planner.get_link_monitor().track_upload();
  std::optional<Result<Deferral>> deferral;
  TaskGroup first_store;
  first_store.spawn(store_result(
      writer_.blob_writer.store_first_copy(std::move(first_copy), placement_, blob_ids_, options), deferral));
  if (is_concurrent) co_await start_background_store(layout, data);
  co_await first_store.join();
  RIDGE_CO_TRY(*deferral);

  if (**deferral == Deferral::kRefused) {
    RIDGE_RECORD_BRANCH("deferral of redundancy refused");
    co_await wait_for_redundancy();
    // During a pause the blobs only occupy their space until the shard has reserved it.
    write_.redundancy_mode = RedundancyMode::kOptional;
    if (is_redundancy_stored_) co_return {};
    // This forgets the blobs of a background store that failed.
    const Chunk chunk{.copies = {{.mirror_id = primary_id_, .layers = {get_write().layer}}}};
    placement_ = ChunkPlacement(chunk, {}, *writer_.connection.get_map());
    co_return co_await store_all_copies(layout, data, {}, make_delayed_store_options(layout, data.size()));
  }
  if (timing == RedundancyTiming::kAfterFirstCopy && planner.can_store_now(redundancy_bytes)) {
    co_await start_background_store(layout, data);
  } else if (background_task_.size() > 0) {
    // Its replies may have arrived together with those of the first copy.
    co_await yield_now();
  }
  co_return {};
}

Task<Status> ChunkUpload::store(const FileLayout& layout, ChunkData chunk_data) {
  const ByteChain& data = chunk_data.data;
  const WritePlan plan = writer_.planner.plan_write(layout, chunk_data);
  primary_id_ = get_primary_mirror(layout).id;
  mirror_pools_ = list_mirror_pools(layout);
  if (!mirror_pools_.empty())
    std::ranges::copy(list_synchronized_pools(layout), std::back_inserter(redundancy_pool_ids_));
  write_ = {
      .index = chunk_data.index,
      .layer = make_layer_shape(0, std::move(chunk_data.ranges),
                                plan.is_striped ? get_mirror_geometry(layout, primary_id_) : Geometry{})};
  Stripe units;
  co_await run_bulk_work(data.size(), [&] { units = encode_layer(primary_id_, write_.layer, data); });
  if (layout.sync_mode == SyncMode::kImmediate)
    co_return co_await store_protected(layout, data, std::move(units));
  Task<Status> task =
      plan.timing == RedundancyTiming::kBeforeCommit
          ? store_all_copies(layout, data, std::move(units), make_delayed_store_options(layout, data.size()))
          : store_delayed(layout, data, std::move(units), plan.timing);
  const Status status = co_await task;
  if (!status.has_error_code(ErrorCode::kRefused)) co_return status;
  co_return Error{ErrorCode::kUnreachable, "no storage server is up and writable; see 'ridge server list'"};
}

ChunkWrite ChunkUpload::get_write() const {
  ChunkWrite write =
      is_redundancy_stored_ ? write_ : ChunkWrite{.index = write_.index, .layer = write_.layer};
  if (!is_redundancy_stored_) {
    write.layer.parity.reset();
    if (background_task_.size() > 0) write.redundancy_mode = RedundancyMode::kClaimed;
  }
  write.is_first_copy_degraded = std::ranges::any_of(write.layer.units, [&](const BlobRef& blob) {
    return !is_blob_available(blob, *writer_.connection.get_map());
  });
  write.receipts.clear();
  const auto add_receipt = [&](const BlobRef& blob) {
    const auto* entry = std::ranges::find(receipts_, blob.blob_id, &ReceiptList::value_type::first);
    RIDGE_ASSERT(entry != receipts_.end(), "blob {} is not stored", blob.blob_id);
    write.receipts.push_back(entry->second);
  };
  visit_blobs(write.layer, add_receipt);
  for (const Layer& layer : write.extra_layers) visit_blobs(layer, add_receipt);
  return write;
}

Task<> ChunkUpload::wait_for_redundancy() {
  while (background_task_.size() > 0) co_await background_task_ended_.wait();
}

void ChunkUpload::abandon_redundancy() {
  background_task_.cancel_all();
  background_task_ended_.notify_all();
}

}  // namespace ridge
