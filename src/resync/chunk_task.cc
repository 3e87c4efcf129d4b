#include "resync/chunk_task.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/checksum.h"
#include "cluster/target_states.h"
#include "layout/copy_plan.h"
#include "layout/health.h"
#include "runtime/task_group.h"

namespace ridge {

ChunkTask::ChunkTask(ClusterConnection& connection, TargetMonitor& monitor, BlobWriter& blob_writer,
                     const ResyncChunkRequest& request)
    : request_(request),
      chunk_(request.chunk),
      map_(connection.get_map()),
      reader_(connection, monitor, IoClass::kResync),
      blob_writer_(blob_writer),
      reply_{.result = {.chunk_index = chunk_.index,
                        .chunk_generation = chunk_.generation,
                        .patch = request.plan.patch}} {}

Task<ResyncChunkReply> ChunkTask::run() {
  assignment_ =
      assign_domains(chunk_, request_.plan, *map_, request_.mirror_pools, request_.excluded_target_ids)
          .value_or(DomainAssignment());
  co_await replace_blobs();
  co_await write_copies();
  reply_.result.missing_blob_ids = reader_.get_missing_blob_ids();
  co_return std::move(reply_);
}

// One at a time, because each may read a whole stripe.
Task<> ChunkTask::replace_blobs() {
  const ResyncPlan& plan = request_.plan;
  for (const BlobId blob_id : plan.replaced_blob_ids) {
    const Status status = co_await replace_blob(blob_id);
    record_failure(status);
    if (status || !plan.destination || !plan.is_atomic) continue;
    for (const BlobReplacement& replacement : std::exchange(reply_.result.replacements, {}))
      reply_.abandoned_blobs.push_back(replacement.new_blob);
    break;
  }
}

StoreOptions ChunkTask::make_store_options() const {
  const ResyncPlan& plan = request_.plan;
  // A rewritten copy can be a repair too, and so is the replacement of blobs on targets that are down. A
  // separation is optional.
  const bool is_repair =
      chunk_.flags.needs_repair || (!plan.destination && !request_.excluded_target_ids.empty());
  const PoolFallback fallback = plan.requires_unused_domains ? PoolFallback::kNever
                                : is_repair                  ? PoolFallback::kAlways
                                                             : PoolFallback::kUnlessFull;
  return {.io_class = IoClass::kResync,
          .excluded_target_ids = request_.excluded_target_ids,
          .mirror_pools = request_.mirror_pools,
          .pool_fallback = fallback,
          .destination = plan.destination};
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

void ChunkTask::abandon_copy(const CopyResult& result) {
  if (!result.layer || !is_merge(chunk_, request_.plan)) return;
  for (size_t index = get_first_new_unit(result); index < get_stripe_width(*result.layer); ++index) {
    const BlobRef& blob = get_unit(*result.layer, index);
    if (blob.target_id != TargetId{}) reply_.abandoned_blobs.push_back(blob);
  }
}

// A new unit prefers a domain that its placement does not use, which adds up the tolerances of the mirrors.
ChunkPlacement& ChunkTask::get_placement(Generation generation) {
  const auto [entry, is_new] = placements_.try_emplace(generation);
  if (is_new) entry->second = make_generation_placement(chunk_, request_.plan, *map_, generation);
  return entry->second;
}

Status ChunkTask::check_placement(const CopyResult& result) {
  std::vector<UnitSlot> slots;
  for (size_t index = get_first_new_unit(result); index < get_stripe_width(*result.layer); ++index) {
    slots.push_back(make_unit_slot(result.mirror_id, *result.layer, index));
  }
  return blob_writer_.check_placement(slots, get_placement(result.layer->generation), make_store_options());
}

std::optional<ChunkTask::CopyJob> ChunkTask::prepare_copy(CopyResult planned_copy) {
  const ChunkCopy* copy = find_copy(chunk_, planned_copy.mirror_id);
  CopyJob job{std::move(planned_copy)};
  if (!job.result.layer) return job;
  const Status status = check_placement(job.result);
  if (status) return job;

  // Too few domains are writable.
  CopyResult data_only = job.result;
  data_only.layer->parity.reset();
  const bool can_place_data = job.result.has_new_data && check_placement(data_only);
  job.allows_weak_placement = true;
  if (request_.plan.is_degraded_fold && can_place_data) return job;
  record_failure(status);
  const bool is_stale = copy == nullptr || copy->generation < chunk_.generation;
  if (!is_stale && job.result.has_new_data && request_.plan.is_urgent) return job;
  // The data alone is still of use to a stale copy.
  if (is_stale && can_place_data) return CopyJob{std::move(data_only)};
  return std::nullopt;
}

// True if a plan that has failed in part must discard the `copy_count` copies that remain.
bool ChunkTask::must_discard_copies(size_t copy_count) const {
  if (!request_.plan.is_degraded_fold) return request_.plan.is_atomic;
  // The fold must yield as many copies as the oldest layer has available in distinct domains.
  size_t available_count = 0;
  absl::flat_hash_set<DomainId> domain_ids;
  for (const ChunkCopy& copy : chunk_.copies) {
    const bool is_planned =
        std::ranges::count(request_.plan.copies, copy.mirror_id, &CopyPlan::mirror_id) > 0;
    if (copy.layers.empty() || (!is_planned && copy.generation != chunk_.generation)) continue;
    bool is_available = false;
    visit_blobs(copy.layers.front(), [&](const BlobRef& blob) {
      if (!is_blob_available(blob, *map_)) return;
      is_available = true;
      domain_ids.insert(map_->find_target(blob.target_id)->domain_id);
    });
    available_count += is_available;
    // A current copy that is already folded counts as a result.
    copy_count += is_available && !is_planned;
  }
  return copy_count < std::min(available_count, domain_ids.size());
}

// A fold erases the record of which bytes a write touched, and with it the use of stale copies and old parity
// for the others. So a fold that adds no parity is worthwhile only if the other mirrors catch up too.
bool ChunkTask::is_optional_fold(const CopyResult& result) const {
  const ChunkCopy* copy = find_copy(chunk_, result.mirror_id);
  return result.layer && !result.layer->parity && copy != nullptr && copy->generation == chunk_.generation &&
         !is_copy_folded(*copy) && !request_.plan.is_urgent && !request_.plan.is_degraded_fold;
}

// The new layers were placed as if every planned merge succeeded. True if `result` would replace stored bytes
// of its copy with a unit in the domain of the same bytes of a current copy whose merge has no result.
bool ChunkTask::is_colocated_with_unmerged_copy(const CopyResult& result) const {
  const ChunkCopy* old_copy = find_copy(chunk_, result.mirror_id);
  const auto is_replaced = [&](const Layer& layer) {
    return request_.plan.rewrites_layer(result.mirror_id, layer) &&
           has_blob(layer, [&](const BlobRef& blob) { return is_blob_available(blob, *map_); });
  };
  if (!result.layer || !result.has_new_data || old_copy == nullptr ||
      std::ranges::none_of(old_copy->layers, is_replaced))
    return false;
  ChunkPlacement placement({}, {}, *map_);
  for (const ChunkCopy& copy : chunk_.copies) {
    const bool has_result = std::ranges::any_of(reply_.result.copies, [&](const CopyResult& other) {
      return other.mirror_id == copy.mirror_id && other.has_new_data;
    });
    if (copy.generation != chunk_.generation || has_result) continue;
    for (const Layer& layer : copy.layers) {
      if (layer.generation > old_copy->generation || !request_.plan.rewrites_layer(copy.mirror_id, layer))
        continue;
      for (size_t index = 0; index < layer.units.size(); ++index) {
        if (!is_blob_available(layer.units[index], *map_)) continue;
        UnitSlot slot = make_unit_slot(copy.mirror_id, layer, index);
        slot.generation = result.layer->generation;
        placement.add_unit(slot, *map_->find_target(layer.units[index].target_id));
      }
    }
  }
  for (size_t index = 0; index < result.layer->units.size(); ++index) {
    const TargetInfo* target = map_->find_target(result.layer->units[index].target_id);
    if (target != nullptr &&
        !placement.is_allowed(make_unit_slot(result.mirror_id, *result.layer, index), target->domain_id))
      return true;
  }
  return false;
}

Task<> ChunkTask::write_copies() {
  std::vector<CopyJob> jobs;
  for (CopyResult& planned_copy : list_planned_copies(chunk_, request_.plan)) {
    if (std::optional<CopyJob> job = prepare_copy(std::move(planned_copy))) jobs.push_back(std::move(*job));
  }
  if (!reply_.failure_reason.empty()) {
    if (must_discard_copies(jobs.size())) co_return;
    std::erase_if(jobs, [&](const CopyJob& job) { return is_optional_fold(job.result); });
  }

  TaskGroup writes;
  std::vector<CopyJob> new_layer_jobs;
  for (CopyJob& job : jobs) {
    if (!job.result.layer)
      reply_.result.copies.push_back(std::move(job.result));
    else if (job.result.has_new_data)
      new_layer_jobs.push_back(std::move(job));
    else
      writes.spawn(write_parity(std::move(job)));
  }
  if (!new_layer_jobs.empty()) co_await write_new_layers(std::move(new_layer_jobs));
  co_await writes.join();
  if (!reply_.failure_reason.empty()) {
    const bool must_discard_all = must_discard_copies(reply_.result.copies.size());
    std::erase_if(reply_.result.copies, [&](const CopyResult& result) {
      const bool is_useless = must_discard_all || is_optional_fold(result);
      if (is_useless) abandon_copy(result);
      return is_useless;
    });
    if (request_.plan.is_degraded_fold) co_return;
    std::vector<CopyResult> accepted_copies;
    for (const CopyResult& result : reply_.result.copies) {
      if (is_colocated_with_unmerged_copy(result))
        abandon_copy(result);
      else
        accepted_copies.push_back(result);
    }
    reply_.result.copies = std::move(accepted_copies);
  }
}

// The layers of `jobs` have the same ranges.
Task<> ChunkTask::write_new_layers(std::vector<CopyJob> jobs) {
  const Result<ByteChain> contents = co_await reader_.read_ranges(chunk_, jobs.front().result.layer->ranges);
  if (!contents) co_return record_failure(contents.error());
  TaskGroup writes;
  for (CopyJob& job : jobs) writes.spawn(write_copy(std::move(job), *contents));
  co_await writes.join();
}

// Parity also covers the bytes of its layer that newer layers hide.
Task<> ChunkTask::write_parity(CopyJob job) {
  const Chunk source = isolate_layer(chunk_, *job.result.layer);
  Result<ByteChain> contents = co_await reader_.read_ranges(source, job.result.layer->ranges);
  if (!contents) co_return record_failure(contents.error());
  co_await write_copy(std::move(job), std::move(*contents));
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
  for (PendingUnit& unit : units) unit.assigned_domain_id = assignment_.take_domain(unit.slot);
  StoreOptions options = make_store_options();
  options.allows_weak_placement = job.allows_weak_placement;
  const Status status = co_await blob_writer_.store_units(
      std::move(units), get_placement(result.layer->generation), *this, options);
  record_failure(status);
  if (!status) co_return abandon_copy(result);
  reply_.result.copies.push_back(std::move(result));
}

Task<Result<ByteChain>> ChunkTask::rebuild_unit(const Layer& layer, size_t unit_index) {
  const bool is_parity = unit_index >= layer.units.size();
  if (is_parity && request_.plan.destination) {
    // A move reads one unit instead of the stripe. A drain does not, because its one source is the limit.
    if (Result<Bytes> unit = co_await reader_.read_whole_unit(layer, unit_index))
      co_return ByteChain(std::move(*unit));
  }
  if (is_parity) {
    // This can use the other parity units in place of busy data units.
    if (Result<Bytes> unit = co_await reader_.rebuild_from_stripe(layer, unit_index))
      co_return ByteChain(std::move(*unit));
  }
  const BlobRef& blob = get_unit(layer, unit_index);
  Result<ByteChain> contents = co_await reader_.read_ranges(
      isolate_layer(chunk_, layer), is_parity ? layer.ranges : get_unit_offsets(layer, unit_index));
  if (!contents && is_parity && !request_.plan.destination && is_blob_available(blob, *map_)) {
    // The stripe has too few readable units, so a drain can only copy this one.
    if (Result<Bytes> unit = co_await reader_.read_whole_unit(layer, unit_index))
      co_return ByteChain(std::move(*unit));
  }
  RIDGE_CO_ASSIGN(ByteChain data, std::move(contents));
  if (is_parity) {
    Layer encoded_layer = layer;
    data = std::move(encode_layer({}, encoded_layer, data)[unit_index].data);
  }
  if (compute_checksum(data) == blob.checksum) co_return data;
  co_return make_error(ErrorCode::kCorrupt,
                       "the rebuilt bytes of blob {} do not match its write-time checksum", blob.blob_id);
}

// The units of a stale or snapshot copy cannot be rearranged, because that needs the chunk's present
// generation. If the copy becomes current, resync moves those that violate the placement rule.
bool ChunkTask::may_overlap_other_mirrors(MirrorId mirror_id, const Layer& layer, BlobId blob_id) const {
  const ChunkCopy* copy = find_copy(chunk_, mirror_id);
  const bool is_only_in_snapshot =
      copy == nullptr || !has_blob(*copy, [&](const BlobRef& blob) { return blob.blob_id == blob_id; });
  // A snapshot must keep its redundancy, so its stripe needs parity of its own.
  if (is_only_in_snapshot ? !layer.parity : copy->generation == chunk_.generation) return false;
  // A target that is only down, or does not answer, may offer a placement by the rule later.
  return !request_.plan.destination && request_.excluded_target_ids.empty() && !has_down_target(*map_) &&
         count_usable_domains(*map_) >= chunk_.copies.size();
}

// Has only the units of the copies that refer to `blob_id`.
ChunkPlacement ChunkTask::make_stripe_placement(BlobId blob_id, Generation generation) const {
  Chunk chunk;
  for (const auto* copies : {&chunk_.copies, &chunk_.retained_copies, &chunk_.candidate_copies}) {
    for (const ChunkCopy& copy : *copies) {
      if (has_blob(copy, [&](const BlobRef& blob) { return blob.blob_id == blob_id; }))
        chunk.copies.push_back(copy);
    }
  }
  for (const BlobReplacement& replacement : reply_.result.replacements) {
    visit_blobs(chunk, [&](BlobRef& blob) {
      if (blob.blob_id == replacement.old_blob_id) blob = replacement.new_blob;
    });
  }
  return make_generation_placement(std::move(chunk), request_.plan, *map_, generation);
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
  unit.assigned_domain_id = assignment_.take_domain(unit.slot);
  const auto check_unit = [&](const ChunkPlacement& placement) {
    return blob_writer_.check_placement({&unit.slot, 1}, placement, make_store_options());
  };
  ChunkPlacement& chunk_placement = get_placement(layer->generation);
  std::optional<ChunkPlacement> stripe_placement;
  if (const Status status = check_unit(chunk_placement); !status) {
    if (!may_overlap_other_mirrors(mirror_id, *layer, blob_id)) co_return status;
    stripe_placement = make_stripe_placement(blob_id, layer->generation);
    RIDGE_CO_TRY(check_unit(*stripe_placement));
  }
  Result<ByteChain> data = Error{};
  for (const UnitLocation& location : locations) {
    if (!data) data = co_await rebuild_unit(*location.layer, location.unit_index);
  }
  RIDGE_CO_ASSIGN(unit.data, std::move(data));
  RIDGE_CO_TRY(co_await blob_writer_.store_units({std::move(unit)},
                                                 stripe_placement ? *stripe_placement : chunk_placement,
                                                 *this, make_store_options()));
  if (stripe_placement) {
    if (const TargetInfo* target = map_->find_target(new_blob.target_id))
      chunk_placement.add_unit(make_unit_slot(mirror_id, *layer, unit_index), *target);
  }
  reply_.result.replacements.push_back({blob_id, new_blob});
  co_return {};
}

}  // namespace ridge
