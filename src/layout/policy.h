#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "layout/pool_id.h"

namespace ridge {

inline constexpr uint32_t kMaxDataMirrorCount = 8;
inline constexpr uint32_t kMaxDataUnitCount = 32;
inline constexpr uint32_t kMaxParityUnitCount = 4;

// Reed-Solomon k+p. Both are zero for "no parity".
struct Geometry {
  uint32_t data_unit_count = 0;
  uint32_t parity_unit_count = 0;

  bool has_parity() const { return parity_unit_count > 0; }
  bool operator==(const Geometry&) const = default;
};

enum class SyncMode : uint8_t { kDelayed = 0, kImmediate };

// The layout of new files in a directory.
struct Policy {
  uint32_t data_mirror_count = 1;
  Geometry geometry;
  SyncMode sync_mode = SyncMode::kDelayed;
  std::vector<PoolId> pool_ids;  // One for all data mirrors, or one for each. Empty means kDefaultPool.

  bool operator==(const Policy&) const = default;
};

// Returns the pool of the data mirror with the zero-based `index`.
PoolId get_policy_pool(const Policy& policy, size_t index);

// Parses "8+2", and checks the limits.
Result<Geometry> parse_geometry(std::string_view text);
std::string format_geometry(Geometry geometry);

// Returns kInvalidArgument for values past the limits.
Status validate_geometry(Geometry geometry);
// Also returns kRefused if the policy cannot be placed on `domain_count` failure domains.
Status validate_policy(const Policy& policy, uint32_t domain_count);

// Returns the root directory's policy for a new cluster.
Policy get_default_policy(uint32_t domain_count);

// Returns the number of units for `byte_count` bytes in a data mirror whose parity has `geometry`.
uint32_t get_unit_count(uint64_t byte_count, Geometry geometry);

}  // namespace ridge
