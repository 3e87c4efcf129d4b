#include "transfer/chunk_reader.h"

#include <algorithm>

#include "base/allocation_failure.h"
#include "erasure/reed_solomon.h"
#include "runtime/task_group.h"
#include "transfer/source_reader.h"

namespace ridge {
namespace {

MirrorId get_preferred_mirror_id(const FileLayout& layout) {
  const auto mirror = std::ranges::find_if(layout.mirrors, &Mirror::is_preferred);
  return mirror == layout.mirrors.end() ? MirrorId{} : mirror->id;
}

// Explains why the mirrors that were not tried are of no use.
std::string describe_stale_mirrors(const FileLayout& layout, const Chunk& chunk) {
  std::string text;
  for (const Mirror& mirror : layout.mirrors) {
    if (std::ranges::count(chunk.flags.current_mirror_ids, mirror.id) > 0) continue;
    text += fmt::format("; mirror {} is stale (it holds generation {} of {})", mirror.id, mirror.generation,
                        layout.data_generation);
  }
  return text;
}

Error describe_read_failure(const Error& error, const Chunk& chunk, ByteRange range, std::string_view note) {
  if (has_allocation_failure(error)) return make_allocation_error();
  const uint64_t chunk_begin = get_chunk_range(chunk.index).begin;
  return make_error(ErrorCode::kDataUnavailable, "bytes [{}, {}) are unavailable: {}{}",
                    chunk_begin + range.begin, chunk_begin + range.end, error.message, note);
}

// Returns the layer's data units, or nullopt if one is faulty.
Task<std::optional<std::vector<Bytes>>> verify_layer(SourceReader& reader, MirrorId mirror_id,
                                                     const Layer& layer, std::vector<MirrorFault>& faults) {
  std::vector<Task<Result<Bytes>>> reads;
  reads.reserve(get_stripe_width(layer));
  for (size_t index = 0; index < get_stripe_width(layer); ++index)
    reads.push_back(reader.read_whole_unit(layer, index));
  const std::vector<Result<Bytes>> units = co_await when_all(std::move(reads));

  std::vector<Bytes> data_units;
  for (size_t index = 0; index < units.size(); ++index) {
    const bool is_data = index < layer.units.size();
    if (!units[index]) {
      faults.push_back({is_data ? mirror_id : layer.parity->mirror_id,
                        fmt::format("unit {} (blob {}): {}", index, get_unit(layer, index).blob_id,
                                    units[index].error().message)});
    } else if (is_data) {
      data_units.push_back(*units[index]);
    }
  }
  if (data_units.size() < layer.units.size()) co_return std::nullopt;
  if (!layer.parity || reader.is_masked(layer)) co_return data_units;

  // The data units match their write-time checksums, so any difference is the parity's fault.
  size_t index = data_units.size();
  for (const Bytes& expected : compute_parity(data_units, layer.unit_size, layer.parity->units.size())) {
    if (units[index] && units[index]->view() != expected.view()) {
      faults.push_back(
          {layer.parity->mirror_id, fmt::format("unit {} (blob {}) is not the parity of mirror {}", index,
                                                get_unit(layer, index).blob_id, mirror_id)});
    }
    ++index;
  }
  co_return data_units;
}

// Returns the copy's contents on `ranges`, or nullopt if a data unit is faulty.
Task<std::optional<Bytes>> verify_copy(SourceReader& reader, const ChunkCopy& copy, const RangeList& ranges,
                                       std::vector<MirrorFault>& faults) {
  std::vector<std::vector<Bytes>> units_by_layer;
  for (const Layer& layer : copy.layers) {
    if (auto units = co_await verify_layer(reader, copy.mirror_id, layer, faults))
      units_by_layer.push_back(std::move(*units));
  }
  if (units_by_layer.size() < copy.layers.size()) co_return std::nullopt;
  ByteChain contents;
  for (const Extent& extent : resolve_extents(copy, ranges)) {
    if (extent.layer == nullptr) {
      contents.append_zeros(extent.range.size());
    } else {
      const Bytes& unit = units_by_layer[extent.layer - copy.layers.data()][extent.unit_index];
      contents.append(unit.slice(extent.unit_offset, extent.range.size()));
    }
  }
  co_return contents.flatten();
}

}  // namespace

Task<Result<ByteChain>> ChunkReader::read_chunk(const FileLayout& layout, const Chunk& chunk, ByteRange range,
                                                ReadPurpose purpose) {
  if (range.empty()) co_return ByteChain();
  SourceReader reader(connection_, monitor_, IoClass::kClient, chunk.capabilities);
  reader.share_reads(cache_, slow_domains_, purpose);
  Result<ByteChain> contents = co_await reader.read_ranges(chunk, {range}, get_preferred_mirror_id(layout));
  if (!contents)
    co_return describe_read_failure(contents.error(), chunk, range, describe_stale_mirrors(layout, chunk));
  co_return contents;
}

std::optional<ByteChain> ChunkReader::find_cached_range(const Chunk& chunk, ByteRange range,
                                                        ReadPurpose purpose) {
  ByteChain data;
  for (const Extent& extent : resolve_extents(get_current_copy(chunk), {range})) {
    if (extent.layer == nullptr) {
      data.append_zeros(extent.range.size());
      continue;
    }
    const std::optional<ByteChain> part =
        cache_.find_range(make_cache_key(extent.layer->units[extent.unit_index]),
                          {extent.unit_offset, extent.unit_offset + extent.range.size()}, purpose);
    if (!part) return std::nullopt;
    data.append(*part);
  }
  return data;
}

Task<Result<ByteChain>> ChunkReader::read_mirror(const Chunk& chunk, MirrorId mirror_id, ByteRange range) {
  if (range.empty()) co_return ByteChain();
  const ChunkCopy* copy = find_copy(chunk, mirror_id);
  Chunk mirror_chunk{.index = chunk.index, .copies = {copy == nullptr ? ChunkCopy() : *copy}};
  mirror_chunk.generation = mirror_chunk.copies.front().generation;
  SourceReader reader(connection_, monitor_, IoClass::kClient, chunk.capabilities);
  if (mirror_chunk.generation != chunk.generation &&
      std::ranges::any_of(mirror_chunk.copies.front().layers,
                          std::bind_front(&SourceReader::is_masked, &reader))) {
    co_return make_error(ErrorCode::kNotPermitted,
                         "only the file's owner may read the earlier contents of mirror {}", mirror_id);
  }
  Result<ByteChain> contents = co_await reader.read_ranges(mirror_chunk, {range});
  if (!contents) co_return describe_read_failure(contents.error(), chunk, range, "");
  co_return contents;
}

Task<std::vector<MirrorFault>> ChunkReader::verify_chunk(const Chunk& chunk) {
  SourceReader reader(connection_, monitor_, IoClass::kClient, chunk.capabilities);
  reader.bypass_target_caches();
  RangeList ranges;
  for (const ChunkCopy& copy : chunk.copies) ranges = unite_ranges(ranges, copy.data_ranges);
  std::vector<MirrorFault> faults;
  std::optional<std::pair<MirrorId, Bytes>> reference;
  for (const ChunkCopy& copy : chunk.copies) {
    if (copy.generation != chunk.generation) continue;
    std::optional<Bytes> contents = co_await verify_copy(reader, copy, ranges, faults);
    if (contents && !reference) {
      reference.emplace(copy.mirror_id, std::move(*contents));
    } else if (contents && contents->view() != reference->second.view()) {
      faults.push_back(
          {copy.mirror_id, fmt::format("its contents differ from those of mirror {}", reference->first)});
    }
  }
  for (MirrorFault& fault : faults) fault.reason = fmt::format("chunk {}: {}", chunk.index, fault.reason);
  co_return faults;
}

}  // namespace ridge
