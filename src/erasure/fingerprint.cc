#include "erasure/fingerprint.h"

#include <isa-l/erasure_code.h>

#include <bit>
#include <ranges>

#include "base/units.h"
#include "erasure/coding_matrix.h"

namespace ridge {
namespace {

// GF(2^48) is GF(2^8)[y] modulo the primitive polynomial y^6 + y^2 + y + 35. This is y^6.
constexpr Fingerprint kReducedHighestPower = 0x01'01'23;
constexpr Fingerprint kFingerprintMask = (uint64_t{1} << 8 * kFingerprintSize) - 1;

// A blob is read as blocks of rows, and each column is evaluated separately, in a lane of a vector register.
constexpr size_t kRowSize = 64;
constexpr size_t kBlockRowCount = 64;
constexpr size_t kBlockSize = kRowSize * kBlockRowCount;
// The rows of a block, then the coordinates of the columns' values for the later blocks.
constexpr size_t kInputRowCount = kBlockRowCount + kFingerprintSize;

uint8_t get_coordinate(Fingerprint value, size_t index) { return static_cast<uint8_t>(value >> 8 * index); }

// Multiplies each coordinate by 2 in ISA-L's GF(2^8), whose modulus is 0x11d.
Fingerprint double_coordinates(Fingerprint value) {
  const Fingerprint high_bits = value & 0x80'80'80'80'80'80;
  return (value ^ high_bits) << 1 ^ (high_bits >> 7) * 0x1d;
}

Fingerprint multiply_by_y(Fingerprint value) {
  Fingerprint product = value << 8 & kFingerprintMask;
  Fingerprint term = kReducedHighestPower;
  for (uint8_t bits = get_coordinate(value, kFingerprintSize - 1); bits != 0; bits >>= 1) {
    if ((bits & 1) != 0) product ^= term;
    term = double_coordinates(term);
  }
  return product;
}

}  // namespace

Fingerprinter::Multiplier::Multiplier(Fingerprint factor) {
  bit_products_[0] = factor;
  for (size_t bit = 1; bit < bit_products_.size(); ++bit) {
    bit_products_[bit] =
        bit % 8 == 0 ? multiply_by_y(bit_products_[bit - 8]) : double_coordinates(bit_products_[bit - 1]);
  }
}

Fingerprint Fingerprinter::Multiplier::multiply(Fingerprint value) const {
  Fingerprint product = 0;
  for (size_t bit = 0; bit < bit_products_.size(); ++bit) product ^= bit_products_[bit] & -(value >> bit & 1);
  return product;
}

Fingerprinter::Fingerprinter(uint64_t secret_point) : point_(secret_point & kFingerprintMask) {
  const Multiplier row_step(get_point_power(kRowSize));
  std::array<unsigned char, kFingerprintSize * kInputRowCount> coefficients;
  Fingerprint weight = 1;
  for (size_t row = 0; row < kInputRowCount; ++row) {
    for (size_t index = 0; index < kFingerprintSize; ++index)
      coefficients[index * kInputRowCount + row] = get_coordinate(weight, index);
    weight = row < kBlockRowCount ? row_step.multiply(weight) : multiply_by_y(weight);
  }
  block_tables_ = expand_coefficients(coefficients, kInputRowCount);
}

Fingerprint Fingerprinter::get_point_power(uint64_t exponent) const {
  Fingerprint power = 1;
  for (uint64_t bit = std::bit_floor(exponent); bit != 0; bit >>= 1) {
    power = Multiplier(power).multiply(power);
    if ((exponent & bit) != 0) power = point_.multiply(power);
  }
  return power;
}

// Horner's rule over the blocks, then over the columns.
Fingerprint Fingerprinter::compute_fingerprint(std::string_view data) const {
  // Block i writes the columns' values to element i % 2.
  alignas(kRowSize) unsigned char columns[2][kFingerprintSize][kRowSize] = {};
  std::array<char, kBlockSize> padded_block;
  std::array<unsigned char*, kInputRowCount> inputs;
  std::array<unsigned char*, kFingerprintSize> outputs;
  for (size_t block_index = divide_rounding_up(data.size(), kBlockSize); block_index-- > 0;) {
    std::string_view block = data.substr(block_index * kBlockSize, kBlockSize);
    if (block.size() < kBlockSize) {
      std::fill(padded_block.begin() + block.copy(padded_block.data(), kBlockSize), padded_block.end(), 0);
      block = {padded_block.data(), kBlockSize};
    }
    for (size_t row = 0; row < kBlockRowCount; ++row) inputs[row] = to_isal_pointer(&block[row * kRowSize]);
    for (size_t index = 0; index < kFingerprintSize; ++index) {
      inputs[kBlockRowCount + index] = columns[(block_index + 1) % 2][index];
      outputs[index] = columns[block_index % 2][index];
    }
    ec_encode_data(kRowSize, kInputRowCount, kFingerprintSize, to_isal_pointer(block_tables_.data()),
                   inputs.data(), outputs.data());
  }
  Fingerprint fingerprint = 0;
  for (size_t column = kRowSize; column-- > 0;) {
    fingerprint = point_.multiply(fingerprint);
    for (size_t index = 0; index < kFingerprintSize; ++index)
      fingerprint ^= Fingerprint{columns[0][index][column]} << 8 * index;
  }
  return fingerprint;
}

Fingerprint Fingerprinter::concatenate_fingerprints(std::span<const Fingerprint> units,
                                                    uint64_t unit_size) const {
  if (units.size() == 1) return units.front();
  const Multiplier unit_step(get_point_power(unit_size));
  Fingerprint fingerprint = 0;
  for (const Fingerprint unit : units | std::views::reverse)
    fingerprint = unit_step.multiply(fingerprint) ^ unit;
  return fingerprint;
}

std::vector<Fingerprint> compute_parity_fingerprints(std::span<const Fingerprint> data_units,
                                                     size_t parity_unit_count) {
  const Matrix coefficients = make_parity_matrix(data_units.size(), parity_unit_count);
  std::vector<Fingerprint> parity_units(parity_unit_count);
  for (size_t entry = 0; entry < coefficients.size(); ++entry) {
    for (size_t index = 0; index < kFingerprintSize; ++index) {
      const uint8_t coordinate = get_coordinate(data_units[entry % data_units.size()], index);
      parity_units[entry / data_units.size()] ^= Fingerprint{gf_mul(coefficients[entry], coordinate)}
                                                 << 8 * index;
    }
  }
  return parity_units;
}

}  // namespace ridge
