#include "layout/policy_format.h"

#include <fmt/format.h>

#include "layout/pools.h"

namespace ridge {

const char* format_sync_mode(SyncMode mode) { return mode == SyncMode::kImmediate ? "immediate" : "delayed"; }

std::string format_parity_option(Geometry geometry) {
  return geometry.has_parity() ? " --ec " + format_geometry(geometry) : "";
}

std::string format_pool_option(std::span<const PoolId> pool_ids, const ClusterMap& map) {
  std::string text;
  for (const PoolId pool_id : pool_ids)
    text += (text.empty() ? " --pool " : ",") + get_pool_name(map, pool_id);
  return text;
}

std::string format_policy(const Policy& policy) {
  return fmt::format("-N {}{} --sync {}", policy.data_mirror_count, format_parity_option(policy.geometry),
                     format_sync_mode(policy.sync_mode));
}

}  // namespace ridge
