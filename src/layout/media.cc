#include "layout/media.h"

#include <algorithm>

#include "layout/pools.h"

namespace ridge {

bool is_pool_rotational(const ClusterMap& map, PoolId pool_id) {
  return std::ranges::any_of(map.targets, [&](const TargetInfo& target) {
    return target.pool_id == pool_id && target.is_rotational && target.state != TargetState::kFailed;
  });
}

bool is_on_disk_tier(const ClusterMap& map, const TargetInfo& target) {
  const PoolInfo* pool = find_pool(map, target.pool_id);
  return target.is_rotational ||
         (pool != nullptr && (pool->name.starts_with("disk") || pool->name.starts_with("hdd")));
}

}  // namespace ridge
