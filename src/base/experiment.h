#pragma once

#include <cstdlib>
#include <string_view>

namespace ridge {

// True if $RIDGE_EXPERIMENT contains `name`. The experiments are for measurement only, and are unsafe in
// faults.
inline bool is_experiment_enabled(std::string_view name) {
  static const char* const names = std::getenv("RIDGE_EXPERIMENT");
  return names != nullptr && std::string_view(names).find(name) != std::string_view::npos;
}

}  // namespace ridge
