#pragma once

// The pools of targets, and the pools of a file's mirrors. See docs/pools.md.

#include <span>
#include <string>
#include <vector>

#include "layout/cluster_map.h"
#include "layout/file_layout.h"

namespace ridge {

// Of kDefaultPool, unless the cluster's first servers or its configuration name it.
inline constexpr char kDefaultPoolName[] = "default";

Status validate_pool_name(std::string_view name);
// Returns the id of a new pool other than kDefaultPool.
PoolId derive_pool_id(std::string_view name);
// Returns null for an unknown pool.
const PoolInfo* find_pool(const ClusterMap& map, PoolId pool_id);
std::string get_pool_name(const ClusterMap& map, PoolId pool_id);
// Returns kRefused for an unknown name.
Result<PoolId> resolve_pool_name(const ClusterMap& map, std::string_view name);
// Counts the domains with a usable target of the pool.
uint32_t count_usable_domains(const ClusterMap& map, PoolId pool_id);

// Returns the space that a reservation in the pool needs for the index entries of `blob_count` blobs. They
// count as this or as their bytes, whichever is more.
uint64_t get_index_reservation(const ClusterMap& map, PoolId pool_id, uint64_t blob_count);

struct MirrorPool {
  MirrorId mirror_id{};
  PoolId pool_id{};
};

// The data mirrors of a file that are not in kDefaultPool.
using MirrorPools = std::vector<MirrorPool>;

MirrorPools list_mirror_pools(const FileLayout& layout);
PoolId get_mirror_pool(std::span<const MirrorPool> pools, MirrorId data_mirror_id);
// For a data or a parity mirror.
PoolId get_mirror_pool(const FileLayout& layout, const Mirror& mirror);

// Returns the pools of the data mirrors without nosync, each once.
absl::InlinedVector<PoolId, 2> list_synchronized_pools(const FileLayout& layout);
// Returns a layout that has only the mirrors in the pool, to calculate their space and failure domains.
FileLayout select_pool_mirrors(const FileLayout& layout, PoolId pool_id);

// Returns kRefused if the pool is unknown, or if it or the cluster has too few failure domains for `layout`.
Status check_pool_placement(const FileLayout& layout, PoolId pool_id, const ClusterMap& map);
// validate_policy() for the cluster, and check_pool_placement() for each pool of `policy`.
Status check_policy_placement(const Policy& policy, const ClusterMap& map);

}  // namespace ridge
