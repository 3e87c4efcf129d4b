#pragma once

#include "support/simulation_test.h"

namespace ridge {

inline constexpr uint64_t kMeanFileSize = 3'750'000;
inline constexpr uint32_t kMeanUnitSize = kMeanFileSize / 8;

struct RotatingDiskOptions {
  uint32_t server_count = 12;
  uint32_t client_count = 16;
  uint32_t shard_count = 4;
  uint64_t window_mib = 32;
  uint64_t stored_mb = 600;
  uint64_t capacity_gb = 2000;
  bool uses_flash_profile = false;
  DiskConditions disk = kRotatingDisk;
};

// Writes, reads and repair.
Task<Status> measure_direct_use(RotatingDiskOptions options);
Task<Status> measure_migration(RotatingDiskOptions options);
// These two use one target without a cluster.
Task<Status> measure_maintenance(RotatingDiskOptions options);
Task<Status> measure_start(RotatingDiskOptions options);

}  // namespace ridge
