#pragma once

#include <cstdint>

namespace ridge {

// Returns the sum, or UINT64_MAX if that is less.
constexpr uint64_t add_saturating(uint64_t left, uint64_t right) {
  return left + right < left ? UINT64_MAX : left + right;
}

}  // namespace ridge
