#pragma once

// Keeps the metadata nodes from before a restore or an override of the root group from deleting blobs.
//
// Each of these raises the map epoch by at least 1,024 for each second since the previous one. So a target
// refuses a DeleteBlobsRequest whose `map_epoch` lags further. A current shard repeats it with a newer map.

#include <cstdint>

namespace ridge {

inline constexpr uint64_t kMaxDeletionEpochLag = 1024;
// The least epoch of a map that has had a restore or an override.
inline constexpr uint64_t kMinRestoredMapEpoch = uint64_t{1} << 26;

// Returns the least `map_epoch` of a deletion that a target with the map of `target_epoch` accepts.
constexpr uint64_t get_minimum_deletion_epoch(uint64_t target_epoch) {
  return target_epoch < kMinRestoredMapEpoch ? 0 : target_epoch - kMaxDeletionEpochLag;
}

// Returns the `map_epoch` for a deletion by a shard with the map of `shard_epoch`. It is lower than that, so
// that a target with a slightly older map need not wait for the root group.
constexpr uint64_t get_deletion_epoch(uint64_t shard_epoch) {
  return shard_epoch < kMinRestoredMapEpoch ? 0 : shard_epoch - kMaxDeletionEpochLag / 2;
}

}  // namespace ridge
