#include "resync/chunk_task.h"

#include <algorithm>

#include "base/checksum.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// With this many layers a copy is folded even if that cannot protect it, so that writers are not held back.
constexpr size_t kUrgentFoldLayerCount = 16;
static_assert(kUrgentFoldLayerCount > kMaxTileCount, "an urgent fold would drop the parity of a tiled copy");

// Returns the bytes of `subset`, given the bytes of `ranges`.
ByteChain extract_ranges(const ByteChain& contents, const RangeList& ranges, const RangeList& subset) {
  if (subset == ranges) return contents;
  ByteChain result;
  for (const ByteRange range : pack_ranges(ranges, subset))
    result.append(contents.slice(range.begin, range.size()));
  return result;
}

size_t get_first_new_unit(const CopyResult& result) {
  return result.has_new_data ? 0 : result.layer->units.size();
}

}  // namespace

ChunkTask::ChunkTask(ClusterConnection& connection, TargetMonitor& monitor, BlobWriter& blob_writer,
                     const ResyncChunkRequest& request)
    : request_(request),
      chunk_(request.chunk),
      reader_(connection, monitor, IoClass::kResync),
      blob_writer_(blob_writer),
      placement_(request.chunk, request.plan, *connection.get_map()),
      reply_{.result = {.chunk_index = chunk_.index, .chunk_generation = chunk_.generation}} {}

Task<ResyncChunkReply> ChunkTask::run() {
  // One at a time, because each may read a whole stripe.
  for (const BlobId blob_id : request_.plan.replaced_blob_ids) record_failure(co_await replace_blob(blob_id));
  co_await write_copies();
  reply_.result.missing_blob_ids = reader_.get_missing_blob_ids();
  co_return std::move(reply_);
}

Task<Result<BlobId>> ChunkTask::allocate_blob_id() {
  if (used_blob_id_count_ == request_.blob_id_count) {
    co_return make_error(ErrorCode::kGrantClosed, "the task has used all of its {} blob ids",
                         request_.blob_id_count);
  }
  co_return BlobId{to_integer(request_.first_blob_id) + used_blob_id_count_++};
}

void ChunkTask::record_failure(const Status& status) {
  if (status || !reply_.failure_reason.empty()) return;
  reply_.failure_code = status.error().code;
  reply_.failure_reason = fmt::format("chunk {}: {}", chunk_.index, status.error().message);
}

Status ChunkTask::check_placement(const CopyResult& result) {
  std::vector<UnitSlot> slots;
  for (size_t index = get_first_new_unit(result); index < get_stripe_width(*result.layer); ++index) {
    slots.push_back(make_unit_slot(result.mirror_id, *result.layer, index));
  }
  return blob_writer_.check_placement(slots, placement_);
}

std::optional<ChunkTask::CopyJob> ChunkTask::prepare_copy(const CopyPlan& plan, Layer planned_layer) {
  const ChunkCopy* copy = find_copy(chunk_, plan.mirror_id);
  CopyJob job{.result = {.mirror_id = plan.mirror_id, .has_new_data = plan.needs_data}};
  Layer& layer = job.result.layer.emplace(std::move(planned_layer));
  if (plan.parity_mirror_id != MirrorId{})
    add_parity_shape(layer, plan.parity_mirror_id, plan.geometry.parity_unit_count);
  const Status status = check_placement(job.result);
  if (status) return job;

  // Too few domains are writable. The data alone is still of use to a stale copy, or to one with many layers.
  record_failure(status);
  layer.parity.reset();
  const bool is_stale = copy == nullptr || copy->generation < chunk_.generation;
  job.allows_weak_placement = !is_stale && copy->layers.size() >= kUrgentFoldLayerCount;
  if (job.allows_weak_placement || (is_stale && check_placement(job.result))) return job;
  return std::nullopt;
}

// A fold erases the record of which bytes a write touched, and with it the use of stale copies and old parity
// for the others. So a fold that adds no parity is worthwhile only if the other mirrors catch up too.
bool ChunkTask::is_optional_fold(const CopyResult& result) const {
  const ChunkCopy* copy = find_copy(chunk_, result.mirror_id);
  return !result.layer->parity && copy != nullptr && copy->generation == chunk_.generation &&
         !is_copy_folded(*copy) && copy->layers.size() < kUrgentFoldLayerCount;
}

Task<> ChunkTask::write_copies() {
  std::vector<CopyJob> jobs;
  for (const CopyPlan& plan : request_.plan.copies) {
    for (Layer& layer : list_planned_layers(chunk_, plan)) {
      if (std::optional<CopyJob> job = prepare_copy(plan, std::move(layer))) jobs.push_back(std::move(*job));
    }
  }
  if (!reply_.failure_reason.empty())
    std::erase_if(
        jobs, [&](const CopyJob& job) { return request_.plan.is_atomic || is_optional_fold(job.result); });
  if (jobs.empty()) co_return;

  RangeList ranges;
  for (const CopyJob& job : jobs) ranges = unite_ranges(ranges, job.result.layer->ranges);
  const Result<ByteChain> contents = co_await reader_.read_ranges(chunk_, ranges);
  if (!contents) co_return record_failure(contents.error());
  TaskGroup writes;
  for (CopyJob& job : jobs) {
    ByteChain layer_contents = extract_ranges(*contents, ranges, job.result.layer->ranges);
    writes.spawn(write_copy(std::move(job), std::move(layer_contents)));
  }
  co_await writes.join();
  if (!reply_.failure_reason.empty()) {
    std::erase_if(reply_.result.copies, [&](const CopyResult& result) {
      return request_.plan.is_atomic || is_optional_fold(result);
    });
  }
}

Task<> ChunkTask::write_copy(CopyJob job, ByteChain contents) {
  CopyResult& result = job.result;
  const BlobList planned_units = result.layer->units;
  std::vector<PendingUnit> units = encode_layer(result.mirror_id, *result.layer, contents);
  if (!result.has_new_data && result.layer->units != planned_units) {
    co_return record_failure(make_error(
        ErrorCode::kCorrupt, "the contents do not match the unit checksums of mirror {}", result.mirror_id));
  }
  units.erase(units.begin(), units.begin() + static_cast<ptrdiff_t>(get_first_new_unit(result)));
  const Status status =
      co_await blob_writer_.store_units(std::move(units), placement_, *this,
                                        {.io_class = IoClass::kResync,
                                         .allows_weak_placement = job.allows_weak_placement,
                                         .excluded_target_ids = request_.excluded_target_ids});
  record_failure(status);
  if (status) reply_.result.copies.push_back(std::move(result));
}

Task<Result<ByteChain>> ChunkTask::rebuild_unit(const Layer& layer, size_t unit_index) {
  const bool is_parity = unit_index >= layer.units.size();
  if (is_parity) {
    // This can use the other parity units in place of busy data units.
    if (Result<Bytes> unit = co_await reader_.rebuild_from_stripe(layer, unit_index))
      co_return ByteChain(std::move(*unit));
  }
  RIDGE_CO_ASSIGN(ByteChain data, co_await reader_.read_ranges(
                                      isolate_layer(chunk_, layer),
                                      is_parity ? layer.ranges : get_unit_offsets(layer, unit_index)));
  if (is_parity) {
    Layer encoded_layer = layer;
    data = std::move(encode_layer({}, encoded_layer, data)[unit_index].data);
  }
  const BlobRef& blob = get_unit(layer, unit_index);
  if (compute_checksum(data) == blob.checksum) co_return data;
  co_return make_error(ErrorCode::kCorrupt,
                       "the rebuilt bytes of blob {} do not match its write-time checksum", blob.blob_id);
}

Task<Status> ChunkTask::replace_blob(BlobId blob_id) {
  const std::vector<UnitLocation> locations = locate_blob(chunk_, blob_id);
  if (locations.empty())
    co_return make_error(ErrorCode::kInvalidArgument, "blob {} is not in the chunk", blob_id);
  const auto [mirror_id, layer, unit_index] = locations.front();
  BlobRef new_blob{.checksum = get_unit(*layer, unit_index).checksum};
  PendingUnit unit{.slot = make_unit_slot(mirror_id, *layer, unit_index),
                   .unit_set_id = unit_index < layer->units.size() ? 0 : get_unit_set_id(*layer),
                   .blob = &new_blob};
  RIDGE_CO_TRY(blob_writer_.check_placement({&unit.slot, 1}, placement_));
  Result<ByteChain> data = Error{};
  for (const UnitLocation& location : locations) {
    if (!data) data = co_await rebuild_unit(*location.layer, location.unit_index);
  }
  RIDGE_CO_ASSIGN(unit.data, std::move(data));
  RIDGE_CO_TRY(co_await blob_writer_.store_units(
      {std::move(unit)}, placement_, *this,
      {.io_class = IoClass::kResync, .excluded_target_ids = request_.excluded_target_ids}));
  reply_.result.replacements.push_back({blob_id, new_blob});
  co_return {};
}

}  // namespace ridge
