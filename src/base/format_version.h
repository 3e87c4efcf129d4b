#pragma once

// The version of everything that a cluster stores: see docs/formats/versions.md.

#include <string_view>

#include "base/result.h"

namespace ridge {

// The newest version that this program supports. It opens all earlier ones.
inline constexpr uint32_t kMaxFormatVersion = 5;

// Returns kProtocol if `subject`, such as a directory or the cluster, is too new for the program.
inline Status check_format_version(std::string_view subject, uint32_t version,
                                   uint32_t max_version = kMaxFormatVersion) {
  if (version <= max_version) return {};
  return make_error(ErrorCode::kProtocol,
                    "{} has format version {}, but this program supports {}; upgrade the program", subject,
                    version, max_version);
}

}  // namespace ridge
