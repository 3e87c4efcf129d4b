#include "base/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "base/assertion.h"

namespace ridge {

uint32_t compute_checksum(std::string_view data, uint32_t previous) {
  RIDGE_ASSERT(data.size() <= INT_MAX);
  // ISA-L omits the initial and final inversion of the standard CRC32C, and does not modify the input.
  auto* input = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(input, static_cast<int>(data.size()), ~previous);
}

uint32_t compute_checksum(const ByteChain& data, uint32_t previous) {
  for (const Bytes& bytes : data.get_slices()) previous = compute_checksum(bytes.view(), previous);
  return previous;
}

}  // namespace ridge
