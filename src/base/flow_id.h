#pragma once

#include <cstdint>

namespace ridge {

// The source of a request, for fair queueing. A struct for base/codec.h.
struct FlowId {
  uint32_t user_id = 0;
  uint64_t client_id = 0;
};

}  // namespace ridge
