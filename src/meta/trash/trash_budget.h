#pragma once

#include <cstdint>

namespace ridge {

// The last measurement of a metadata node's own disk, for the shards that one of its threads leads.
// Removals can fill a small disk before the cluster map shows its state.
struct TrashBudget {
  uint64_t disk_free_bytes = UINT64_MAX;
  // What the trash may still add before the next measurement. At zero, it treats the disk as full.
  uint64_t growth_bytes = UINT64_MAX;
};

}  // namespace ridge
