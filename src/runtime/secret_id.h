#pragma once

#include "runtime/runtime.h"

namespace ridge {

// Returns an unpredictable number that is not zero.
inline uint64_t generate_secret_id() {
  uint64_t id = 0;
  get_runtime().fill_secure_random({reinterpret_cast<char*>(&id), sizeof(id)});
  return id | 1;
}

}  // namespace ridge
