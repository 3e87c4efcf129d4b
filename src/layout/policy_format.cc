#include "layout/policy_format.h"

#include <fmt/format.h>

namespace ridge {

const char* format_sync_mode(SyncMode mode) { return mode == SyncMode::kImmediate ? "immediate" : "delayed"; }

std::string format_parity_option(Geometry geometry) {
  return geometry.has_parity() ? " --ec " + format_geometry(geometry) : "";
}

std::string format_policy(const Policy& policy) {
  return fmt::format("-N {}{} --sync {}", policy.data_mirror_count, format_parity_option(policy.geometry),
                     format_sync_mode(policy.sync_mode));
}

}  // namespace ridge
