#pragma once

// Reed-Solomon over GF(2^8) with ISA-L's Cauchy matrix. A unit shorter than `unit_size` is padded with zeros.

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace ridge {

// Returns `parity_unit_count` units of `unit_size` bytes.
std::vector<Bytes> compute_parity(std::span<const Bytes> data_units, size_t unit_size,
                                  size_t parity_unit_count);
std::vector<Bytes> compute_parity(const std::vector<ByteChain>& data_units, size_t unit_size,
                                  size_t parity_unit_count);

// Returns data unit `unit_index`, padded to `unit_size`. `units` has the data units, then the parity units;
// at least `data_unit_count` of them are present. The caller must verify the result.
Bytes rebuild_data_unit(std::span<const std::optional<Bytes>> units, size_t data_unit_count, size_t unit_size,
                        size_t unit_index);

}  // namespace ridge
