#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace ridge {

// Returns the CRC32C of `data`. Pass the checksum of the preceding bytes as `previous` to extend it.
uint32_t compute_checksum(std::string_view data, uint32_t previous = 0);
uint32_t compute_checksum(const ByteChain& data, uint32_t previous = 0);

}  // namespace ridge
