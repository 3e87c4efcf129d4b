#include "transfer/source_reader.h"

#include <algorithm>

#include "base/allocation_failure.h"
#include "base/checksum.h"
#include "base/simulation_hooks.h"
#include "erasure/reed_solomon.h"
#include "layout/health.h"
#include "layout/media.h"
#include "transfer/race.h"
#include "transfer/target_load.h"

namespace ridge {
namespace {

// Background reads wait longer for a busy disk, because a second read would only add to its load.
constexpr Duration kMaxBackgroundHedgeDelay = 10s;
// How often a client's pending read asks whether its server is an outlier.
constexpr Duration kOutlierCheckInterval = 100ms;
constexpr Duration kMinBackgroundHedgeDelay = 400ms;
constexpr Duration kMaxRebuildHedgeDelay = 300ms;

enum class Method : uint8_t { kDirect, kOtherCopy, kParity };

template <typename T>
bool is_blob_missing(const Result<T>& result) {
  return result.has_error_code(ErrorCode::kNotFound) || result.has_error_code(ErrorCode::kCorrupt);
}

bool is_on_flash(const ChunkCopy& copy, const ClusterMap& map) {
  const TargetInfo* target =
      copy.layers.empty() ? nullptr : map.find_target(copy.layers.front().units.front().target_id);
  return target == nullptr || !is_on_disk_tier(map, *target);
}

ByteRange get_unit_hull(std::span<const Extent> extents) {
  return {extents.front().unit_offset, extents.back().unit_offset + extents.back().range.size()};
}

RangeList list_extent_ranges(std::span<const Extent> extents) {
  RangeList ranges;
  for (const Extent& extent : extents) append_range(ranges, extent.range);
  return ranges;
}

// `units` has at least as many units of the stripe as the layer has data units.
Bytes compute_missing_unit(const Layer& layer, std::span<const std::optional<Bytes>> units,
                           size_t unit_index) {
  const size_t data_unit_count = layer.units.size();
  const auto get_data_unit = [&](size_t index) {
    if (units[index]) return *units[index];
    return rebuild_data_unit(units, data_unit_count, layer.unit_size, index)
        .slice(0, get_unit_size(layer, index));
  };
  if (unit_index < data_unit_count) return get_data_unit(unit_index);
  std::vector<Bytes> data_units(data_unit_count);
  for (size_t index = 0; index < data_unit_count; ++index) data_units[index] = get_data_unit(index);
  return compute_parity(data_units, layer.unit_size,
                        layer.parity->units.size())[unit_index - data_unit_count];
}

}  // namespace

Task<Result<ByteChain>> SourceReader::read_ranges(const Chunk& chunk, RangeList ranges,
                                                  MirrorId preferred_mirror_id) {
  std::vector<SourceGroup> groups = group_by_sources(chunk, ranges);
  std::vector<Task<Result<Fragments>>> reads;
  for (SourceGroup& group : groups) {
    const auto is_fast_source = [&](const ChunkCopy* copy) {
      return copy->generation == chunk.generation && is_on_flash(*copy, *connection_.get_map());
    };
    if (group.copies.size() > 1 && !is_on_flash(*group.copies.front(), *connection_.get_map()))
      std::ranges::stable_partition(group.copies, is_fast_source);
    const auto preferred = std::ranges::find(group.copies, preferred_mirror_id, &ChunkCopy::mirror_id);
    if (preferred != group.copies.end() && (*preferred)->generation == chunk.generation) {
      std::iter_swap(group.copies.begin(), preferred);
    }
    reads.push_back(read_from_copies(group.copies, std::move(group.ranges)));
  }
  RIDGE_CO_ASSIGN(Fragments fragments, co_await join_fragments(std::move(reads)));
  std::ranges::sort(fragments, {}, &Fragment::offset);

  ByteChain contents;
  Fragment* fragment = fragments.begin();
  for (ByteRange range : ranges) {
    for (; fragment != fragments.end() && fragment->offset < range.end; ++fragment) {
      contents.append_zeros(fragment->offset - range.begin);
      range.begin = fragment->offset + fragment->bytes.size();
      contents.append(std::move(fragment->bytes));
    }
    contents.append_zeros(range.size());
  }
  co_return contents;
}

Task<Result<SourceReader::Fragments>> SourceReader::join_fragments(
    std::vector<Task<Result<Fragments>>> reads) {
  if (reads.size() == 1) co_return co_await reads.front();
  Fragments fragments;
  for (Result<Fragments>& result : co_await when_all(std::move(reads))) {
    RIDGE_CO_TRY(result);
    std::ranges::move(*result, std::back_inserter(fragments));
  }
  co_return fragments;
}

SourceReader::Fragments SourceReader::cut_fragments(Extents extents, const ByteChain& bytes,
                                                    uint64_t unit_offset) {
  Fragments fragments;
  for (const Extent& extent : extents) {
    const ByteChain part = bytes.slice(extent.unit_offset - unit_offset, extent.range.size());
    uint64_t offset = extent.range.begin;
    for (const Bytes& slice : part.get_slices())
      fragments.push_back({std::exchange(offset, offset + slice.size()), slice});
  }
  return fragments;
}

Task<Result<SourceReader::Fragments>> SourceReader::read_from_copies(Copies copies, RangeList ranges) {
  std::vector<Extent> extents = resolve_extents(*copies.front(), ranges);
  std::erase_if(extents, [](const Extent& extent) { return extent.layer == nullptr; });
  // One request covers all extents of a unit. The layers are in one array, so their addresses are ordered.
  const auto get_unit_key = [](const Extent& extent) { return std::pair(extent.layer, extent.unit_index); };
  std::ranges::sort(
      extents, {}, [&](const Extent& extent) { return std::pair(get_unit_key(extent), extent.unit_offset); });
  std::vector<Task<Result<Fragments>>> reads;
  for (auto first = extents.begin(); first != extents.end();) {
    const auto last = std::ranges::upper_bound(first, extents.end(), get_unit_key(*first), {}, get_unit_key);
    reads.push_back(read_extents(copies, {first, last}));
    first = last;
  }
  co_return co_await join_fragments(std::move(reads));
}

Task<Result<SourceReader::Fragments>> SourceReader::read_extents(Copies copies, Extents extents) {
  const Layer& layer = *extents.front().layer;
  const BlobRef& blob = layer.units[extents.front().unit_index];
  const ByteRange hull = get_unit_hull(extents);
  for (const bool is_rebuilt : {false, true}) {
    if (cache_ == nullptr) break;
    if (const auto bytes = cache_->find_range(make_cache_key(blob, is_rebuilt), hull, purpose_))
      co_return cut_fragments(extents, *bytes, hull.begin);
  }

  absl::InlinedVector<Method, 3> methods;
  if (copies.size() > 1) methods.push_back(Method::kOtherCopy);
  if (layer.parity) methods.push_back(Method::kParity);
  // Even a blob that is known to be lost is tried last, because its server may be back.
  methods.insert(is_healthy(blob) ? methods.begin() : methods.end(), Method::kDirect);

  const auto start_attempt = [&](size_t index) {
    if (methods[index] == Method::kDirect) return read_extents_directly(copies.front()->mirror_id, extents);
    if (methods[index] == Method::kParity) return read_extents_through_parity(extents);
    return read_from_copies(copies.subspan(1), list_extent_ranges(extents));
  };
  const uint64_t byte_count = hull.size();
  const TargetInfo* target = connection_.get_map()->find_target(blob.target_id);
  SlowDomains* slow_domains =
      target != nullptr && methods.front() == Method::kDirect ? slow_domains_ : nullptr;
  const PoolDomain domain = target != nullptr ? PoolDomain{target->pool_id, target->domain_id} : PoolDomain();
  const TimePoint start_time = get_time();
  Duration check_interval = get_hedge_delay(byte_count);
  if (slow_domains != nullptr) check_interval = std::min(check_interval, kOutlierCheckInterval);
  const auto may_hedge = [&] {
    const Duration latency = get_time() - start_time;
    if (slow_domains != nullptr && slow_domains->try_insert(domain, latency)) return true;
    return latency >= get_hedge_delay(byte_count) &&
           monitor_.take_hedge_budget(
               copies.size() > 1 ? byte_count : count_rebuild_bytes(layer, extents.front().unit_index));
  };
  RIDGE_CO_ASSIGN(auto results, co_await race_attempts<Fragments>(1, methods.size(), check_interval,
                                                                  may_hedge, start_attempt));
  if (slow_domains != nullptr) slow_domains->record_latency(domain, get_time() - start_time);
  co_return std::move(**std::ranges::find_if(results, &std::optional<Fragments>::has_value));
}

Task<Result<SourceReader::Fragments>> SourceReader::read_extents_directly(MirrorId mirror_id,
                                                                          Extents extents) {
  const ByteRange hull = get_unit_hull(extents);
  const Result<ByteChain> bytes =
      co_await read_data_unit(*extents.front().layer, extents.front().unit_index, hull);
  if (!bytes) co_return add_context(bytes.error(), fmt::format("mirror {}", mirror_id));
  co_return cut_fragments(extents, *bytes, hull.begin);
}

Task<Result<ByteChain>> SourceReader::read_data_unit(const Layer& layer, size_t unit_index, ByteRange range) {
  if (cache_ == nullptr) {
    RIDGE_CO_ASSIGN(Bytes bytes, co_await read_unit(layer, unit_index, range));
    co_return ByteChain(std::move(bytes));
  }
  const BlobRef& blob = layer.units[unit_index];
  const auto fetch_range = [&](ByteRange gap) {
    return send_request(connection_, monitor_, blob.target_id, make_request(layer, unit_index, gap),
                        get_unit_size(layer, unit_index));
  };
  co_return co_await cache_->read_range(make_cache_key(blob), range, purpose_, fetch_range, &pinned_units_);
}

Task<Result<Bytes>> SourceReader::read_rebuild_source(const Layer& layer, size_t unit_index) {
  if (unit_index >= layer.units.size()) co_return co_await read_whole_unit(layer, unit_index);
  RIDGE_CO_ASSIGN(const ByteChain unit,
                  co_await read_data_unit(layer, unit_index, {0, get_unit_size(layer, unit_index)}));
  Bytes bytes;
  if (!try_allocation([&] { bytes = unit.flatten(); })) co_return make_allocation_error(ErrorCode::kIo);
  co_return bytes;
}

uint64_t SourceReader::count_rebuild_bytes(const Layer& layer, size_t unit_index) const {
  if (cache_ == nullptr) return count_bytes(layer.ranges);
  uint64_t byte_count = layer.unit_size;
  for (size_t index = 0; index < layer.units.size(); ++index) {
    if (index != unit_index)
      byte_count +=
          cache_->count_absent_bytes(make_cache_key(layer.units[index]), {0, get_unit_size(layer, index)});
  }
  return byte_count;
}

// It rebuilds the whole unit, because only a whole unit can be checked against its write-time checksum.
Task<Result<SourceReader::Fragments>> SourceReader::read_extents_through_parity(Extents extents) {
  const Layer& layer = *extents.front().layer;
  const size_t unit_index = extents.front().unit_index;
  const auto fetch_range = [&](ByteRange range) {
    return rebuild_range(*this, {capabilities_.begin(), capabilities_.end()}, layer, unit_index, range);
  };
  ByteChain unit;
  if (cache_ != nullptr) {
    RIDGE_CO_ASSIGN(
        unit, co_await cache_->read_range(make_cache_key(layer.units[unit_index], true),
                                          {0, get_unit_size(layer, unit_index)}, purpose_, fetch_range));
  } else {
    RIDGE_CO_ASSIGN(unit, co_await rebuild_from_stripe(layer, unit_index));
  }
  co_return cut_fragments(extents, unit, 0);
}

Task<Result<Bytes>> SourceReader::rebuild_range(SourceReader reader, std::vector<ReadCapability> capabilities,
                                                Layer layer, size_t unit_index, ByteRange range) {
  reader.capabilities_ = capabilities;
  RIDGE_CO_ASSIGN(const Bytes unit, co_await reader.rebuild_from_stripe(layer, unit_index));
  co_return unit.slice(range.begin, range.size());
}

Task<Result<Bytes>> SourceReader::rebuild_from_stripe(const Layer& layer, size_t unit_index) {
  const std::string context = fmt::format("parity mirror {}", layer.parity->mirror_id);
  std::vector<size_t> source_indexes;
  for (size_t index = 0; index < get_stripe_width(layer); ++index) {
    if (index != unit_index) source_indexes.push_back(index);
  }
  if (io_class_ == IoClass::kResync && layer.unit_size >= kLargeUnitSize &&
      source_indexes.size() > layer.units.size()) {
    const auto get_target_id = [&](size_t index) { return get_unit(layer, index).target_id; };
    std::vector<TargetId> target_ids;
    std::ranges::transform(source_indexes, std::back_inserter(target_ids), get_target_id);
    target_ids = co_await sort_targets_by_load(connection_, monitor_, target_ids);
    std::ranges::stable_sort(source_indexes, {}, [&](size_t index) {
      return std::ranges::find(target_ids, get_target_id(index));
    });
  }
  std::ranges::stable_partition(source_indexes,
                                [&](size_t index) { return is_healthy(get_unit(layer, index)); });
  if (is_masked(layer)) co_return co_await delegate_rebuild(layer, unit_index, source_indexes);

  // A stripe has few spare units, so a client's late hedges cannot multiply the load, and need no budget.
  const bool is_client = io_class_ == IoClass::kClient;
  const TimePoint start_time = get_time();
  const auto may_hedge = [&] {
    return (is_client && get_time() - start_time >= kMaxRebuildHedgeDelay) ||
           monitor_.take_hedge_budget(layer.unit_size);
  };
  const Duration hedge_delay = get_hedge_delay(layer.unit_size);
  auto results = co_await race_attempts<Bytes>(
      layer.units.size(), source_indexes.size(),
      is_client ? std::min(hedge_delay, kMaxRebuildHedgeDelay) : hedge_delay, may_hedge,
      [&](size_t index) { return read_rebuild_source(layer, source_indexes[index]); });
  if (!results) co_return add_context(results.error(), context + " has too few units to rebuild from");
  std::vector<std::optional<Bytes>> units(get_stripe_width(layer));
  for (size_t index = 0; index < source_indexes.size(); ++index)
    units[source_indexes[index]] = std::move((*results)[index]);

  Bytes unit;
  if (!try_allocation([&] { unit = compute_missing_unit(layer, units, unit_index); }))
    co_return make_allocation_error(ErrorCode::kIo);
  if (compute_checksum(unit.view()) != get_unit(layer, unit_index).checksum) {
    co_return make_error(ErrorCode::kCorrupt, "{}: rebuilt unit {} does not match its write-time checksum",
                         context, unit_index);
  }
  RIDGE_RECORD_BRANCH("unit rebuilt from parity");
  co_return unit;
}

Task<Result<Bytes>> SourceReader::delegate_rebuild(const Layer& layer, size_t unit_index,
                                                   std::span<const size_t> source_indexes) {
  const uint64_t unit_size = get_unit_size(layer, unit_index);
  ReadBlobRequest request = make_request(layer, unit_index, {0, unit_size});
  request.should_rebuild = true;
  const auto start_attempt = [&](size_t index) {
    return send_request(connection_, monitor_, get_unit(layer, source_indexes[index]).target_id, request,
                        unit_size);
  };
  // If as many targets fail as the layer has parity units, too few units are left.
  RIDGE_CO_ASSIGN(auto results,
                  co_await race_attempts<Bytes>(1, layer.parity->units.size(), 2 * kMaxRebuildHedgeDelay,
                                                std::true_type(), start_attempt));
  co_return std::move(**std::ranges::find_if(results, &std::optional<Bytes>::has_value));
}

Task<Result<Bytes>> SourceReader::read_whole_unit(const Layer& layer, size_t unit_index) {
  return read_unit(layer, unit_index, {0, get_unit_size(layer, unit_index)});
}

Task<Result<Bytes>> SourceReader::read_unit(const Layer& layer, size_t unit_index, ByteRange range) {
  const BlobRef& blob = get_unit(layer, unit_index);
  Result<Bytes> bytes =
      co_await send_request(connection_, monitor_, blob.target_id, make_request(layer, unit_index, range),
                            get_unit_size(layer, unit_index));
  if (is_blob_missing(bytes)) missing_blob_ids_.push_back(blob.blob_id);
  co_return bytes;
}

ReadBlobRequest SourceReader::make_request(const Layer& layer, size_t unit_index, ByteRange range) const {
  const BlobRef& blob = get_unit(layer, unit_index);
  return {.blob_id = blob.blob_id,
          .expected_checksum = blob.checksum,
          .expected_unit_set_id = unit_index < layer.units.size() ? 0 : get_unit_set_id(layer),
          .io_class = io_class_,
          .offset = static_cast<uint32_t>(range.begin),
          .length = static_cast<uint32_t>(range.size()),
          .capability = find_capability(capabilities_, blob.blob_id),
          .should_bypass_cache = should_bypass_cache_,
          .mask_token = std::string(find_mask_token(capabilities_, layer))};
}

Task<Result<Bytes>> SourceReader::send_request(ClusterConnection& connection, TargetMonitor& monitor,
                                               TargetId target_id, ReadBlobRequest request,
                                               uint64_t blob_size) {
  request.flow_id = connection.get_load_reporter().get_flow_id();
  if (request.blob_id == kUnsavedBlob.blob_id)
    co_return Error{ErrorCode::kDataUnavailable, "their writer failed to save them"};
  const TimePoint start_time = get_time();
  const Result<ReadBlobReply> reply = co_await connection.call_target(target_id, request);
  if (!reply) {
    if (!is_blob_missing(reply) && !reply.has_error_code(ErrorCode::kPermissionDenied) &&
        !reply.has_error_code(ErrorCode::kDataUnavailable) && !has_allocation_failure(reply.error()))
      monitor.record_failure(target_id);
    co_return reply.error();
  }
  monitor.record_read(request.length, get_time() - start_time);
  const uint32_t expected_checksum =
      request.length == blob_size && request.mask_token.empty() ? request.expected_checksum : reply->checksum;
  uint32_t checksum = 0;
  co_await run_bulk_work(request.length, [&] { checksum = compute_checksum(reply->data); });
  if (reply->data.size() != request.length ||
      (checksum != expected_checksum && !RIDGE_IS_BUG_PLANTED("no-checksum-on-read"))) {
    // The target has verified its blob, so this is not kCorrupt.
    co_return make_error(ErrorCode::kIo, "{}: the bytes received for blob {} do not match their checksum",
                         get_server_name(*connection.get_map(), target_id), request.blob_id);
  }
  co_return reply->data.flatten();
}

bool SourceReader::is_healthy(const BlobRef& blob) const {
  const ClusterMap& map = *connection_.get_map();
  const TargetInfo* target = map.find_target(blob.target_id);
  if (target != nullptr && slow_domains_ != nullptr &&
      slow_domains_->contains({target->pool_id, target->domain_id}))
    return false;
  return is_blob_available(blob, map) && (target == nullptr || target->health == TargetHealth::kHealthy) &&
         !monitor_.is_suspect(blob.target_id);
}

Duration SourceReader::get_hedge_delay(uint64_t byte_count) const {
  const Duration delay = monitor_.get_hedge_delay(byte_count);
  return io_class_ == IoClass::kClient
             ? delay
             : std::clamp(2 * delay, kMinBackgroundHedgeDelay, kMaxBackgroundHedgeDelay);
}

}  // namespace ridge
