#pragma once

// The version of everything that a cluster stores and sends: see docs/formats/versions.md.

#include <string_view>

#include "base/result.h"

namespace ridge {

// Each new field, key and method belongs to one. Its value is the format version that introduces it.
enum class Feature : uint32_t {  // NOLINT(performance-enum-size)
  kRollingUpgrades = 5,
  kFormatVersion6 = 6,  // All that release 0.6.0 adds.
};

// Every cluster and every data directory that this program opens gets at least this version.
inline constexpr auto kMinFormatVersion = static_cast<uint32_t>(Feature::kRollingUpgrades);
// The newest version that this program supports. It opens all earlier ones.
extern const uint32_t kMaxFormatVersion;

// `cluster_version` is ClusterMap::format_version.
constexpr bool is_feature_enabled(Feature feature, uint32_t cluster_version) {
  return cluster_version >= static_cast<uint32_t>(feature);
}

// Returns kProtocol if `subject`, such as a directory or the cluster, is too new for the program.
Status check_format_version(std::string_view subject, uint32_t version,
                            uint32_t max_version = kMaxFormatVersion);

}  // namespace ridge
