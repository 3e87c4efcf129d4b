#include "layout/pools.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/checksum.h"

namespace ridge {
namespace {

constexpr size_t kMaxPoolNameLength = 32;

}  // namespace

Status validate_pool_name(std::string_view name) {
  const auto is_valid = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (!name.empty() && name.size() <= kMaxPoolNameLength && std::ranges::all_of(name, is_valid)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the pool name {:?} is not 1 to {} letters, digits, '-' or '_'",
                    name.substr(0, kMaxPoolNameLength + 1), kMaxPoolNameLength);
}

PoolId derive_pool_id(std::string_view name) { return PoolId{std::max(compute_checksum(name), 1U)}; }

const PoolInfo* find_pool(const ClusterMap& map, PoolId pool_id) {
  const auto pool = std::ranges::find(map.pools, pool_id, &PoolInfo::id);
  return pool == map.pools.end() ? nullptr : &*pool;
}

std::string get_pool_name(const ClusterMap& map, PoolId pool_id) {
  if (const PoolInfo* pool = find_pool(map, pool_id)) return pool->name;
  return pool_id == kDefaultPool ? kDefaultPoolName : fmt::format("#{}", pool_id);
}

Result<PoolId> resolve_pool_name(const ClusterMap& map, std::string_view name) {
  std::vector<std::string_view> names;
  for (const PoolInfo& pool : map.pools) {
    if (pool.name == name) return pool.id;
    names.push_back(pool.name);
  }
  return make_error(ErrorCode::kRefused, "unknown pool {:?}; the cluster's pools are: {}", name,
                    fmt::join(names, ", "));
}

uint32_t count_usable_domains(const ClusterMap& map, PoolId pool_id) {
  absl::flat_hash_set<DomainId> domain_ids;
  for (const TargetInfo& target : map.targets) {
    if (target.pool_id == pool_id && is_target_usable(target)) domain_ids.insert(target.domain_id);
  }
  return static_cast<uint32_t>(domain_ids.size());
}

uint64_t get_index_reservation(const ClusterMap& map, PoolId pool_id, uint64_t blob_count) {
  const PoolInfo* pool = find_pool(map, pool_id);
  // The bound keeps the sum for one chunk within ChunkFlags::deferred_bytes.
  return pool == nullptr ? 0 : blob_count * std::min(pool->min_blob_bytes, kChunkSize);
}

MirrorPools list_mirror_pools(const FileLayout& layout) {
  MirrorPools pools;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.pool_id != kDefaultPool) pools.push_back({mirror.id, mirror.pool_id});
  }
  return pools;
}

PoolId get_mirror_pool(std::span<const MirrorPool> pools, MirrorId data_mirror_id) {
  const auto entry = std::ranges::find(pools, data_mirror_id, &MirrorPool::mirror_id);
  return entry == pools.end() ? kDefaultPool : entry->pool_id;
}

PoolId get_mirror_pool(const FileLayout& layout, const Mirror& mirror) {
  return mirror.kind == MirrorKind::kData ? mirror.pool_id
                                          : find_mirror(layout, mirror.source_mirror_id)->pool_id;
}

absl::InlinedVector<PoolId, 2> list_synchronized_pools(const FileLayout& layout) {
  absl::InlinedVector<PoolId, 2> pool_ids;
  for (const Mirror& mirror : layout.mirrors) {
    if (mirror.kind == MirrorKind::kData && !mirror.is_nosync &&
        std::ranges::count(pool_ids, mirror.pool_id) == 0)
      pool_ids.push_back(mirror.pool_id);
  }
  return pool_ids;
}

FileLayout select_pool_mirrors(const FileLayout& layout, PoolId pool_id) {
  FileLayout selection{
      .size = layout.size, .data_generation = layout.data_generation, .chunk_counts = layout.chunk_counts};
  std::ranges::copy_if(layout.mirrors, std::back_inserter(selection.mirrors),
                       [&](const Mirror& mirror) { return get_mirror_pool(layout, mirror) == pool_id; });
  return selection;
}

Status check_pool_placement(const FileLayout& layout, PoolId pool_id, const ClusterMap& map) {
  if (pool_id != kDefaultPool && find_pool(map, pool_id) == nullptr)
    return make_error(ErrorCode::kRefused, "unknown pool {}; see 'ridge pool list'",
                      get_pool_name(map, pool_id));
  const uint32_t required_count = get_required_domain_count(layout);
  if (const uint32_t domain_count = count_usable_domains(map); required_count > domain_count) {
    return make_error(ErrorCode::kRefused,
                      "the layout cannot be placed: it needs {} failure domains, and the cluster has {}",
                      required_count, domain_count);
  }
  const uint32_t pool_required_count = get_required_domain_count(select_pool_mirrors(layout, pool_id));
  const uint32_t pool_domain_count = count_usable_domains(map, pool_id);
  if (pool_required_count <= pool_domain_count) return {};
  return make_error(ErrorCode::kRefused,
                    "the layout cannot be placed: it needs {} failure domains in pool {}, which has {}",
                    pool_required_count, get_pool_name(map, pool_id), pool_domain_count);
}

Status check_policy_placement(const Policy& policy, const ClusterMap& map) {
  RIDGE_TRY(validate_policy(policy, count_usable_domains(map)));
  const FileLayout layout = make_file_layout(policy);
  for (const PoolId pool_id : list_synchronized_pools(layout))
    RIDGE_TRY(check_pool_placement(layout, pool_id, map));
  return {};
}

}  // namespace ridge
