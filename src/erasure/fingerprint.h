#pragma once

// Keyed fingerprints that commute with Reed-Solomon coding (journal/360-receipts.md).
//
// The bytes of a blob are the coefficients of a polynomial over GF(2^8). Its fingerprint is the value of that
// polynomial at a secret point of GF(2^48). Two different blobs of n bytes that were chosen without knowledge
// of the point have the same fingerprint with a probability of at most n / 2^48. Trailing zeros do not change
// it.

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace ridge {

inline constexpr size_t kFingerprintSize = 6;

// An element of GF(2^48): each of the low kFingerprintSize bytes is a coordinate over GF(2^8).
using Fingerprint = uint64_t;

// Thread-safe. One fingerprint of known bytes reveals the point, so fingerprints are as secret as it is.
class Fingerprinter {
 public:
  // Uses the low kFingerprintSize bytes of `secret_point`.
  explicit Fingerprinter(uint64_t secret_point);

  Fingerprint compute_fingerprint(std::string_view data) const;
  // Returns the fingerprint of the concatenation of `units`. All but the last have `unit_size` bytes.
  Fingerprint concatenate_fingerprints(std::span<const Fingerprint> units, uint64_t unit_size) const;

 private:
  // Multiplies by one element of GF(2^48).
  class Multiplier {
   public:
    explicit Multiplier(Fingerprint factor);
    Fingerprint multiply(Fingerprint value) const;

   private:
    std::array<Fingerprint, 8 * kFingerprintSize> bit_products_;
  };

  Fingerprint get_point_power(uint64_t exponent) const;

  Multiplier point_;
  std::vector<unsigned char> block_tables_;  // For ISA-L's ec_encode_data().
};

// Returns the fingerprints of the results of compute_parity() for data units with these fingerprints.
std::vector<Fingerprint> compute_parity_fingerprints(std::span<const Fingerprint> data_units,
                                                     size_t parity_unit_count);

}  // namespace ridge
