#pragma once

#include <cstdint>

namespace ridge {

// A pool of targets. Zero is the cluster's default pool. Any other id is derived from the pool's name, so it
// is the same after a restore.
enum class PoolId : uint32_t {};
// A placement group of one pool. The first one is zero.
enum class PlacementGroupId : uint32_t {};

inline constexpr PoolId kDefaultPool{0};

}  // namespace ridge
