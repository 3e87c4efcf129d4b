#pragma once

// Matrices over GF(2^8) in the forms that ISA-L takes.

#include <span>
#include <vector>

namespace ridge {

using Matrix = std::vector<unsigned char>;  // Row by row.

// Row i gives unit i as a combination of the data units.
Matrix make_generator_matrix(size_t unit_count, size_t data_unit_count);
// Returns the rows of the parity units only.
Matrix make_parity_matrix(size_t data_unit_count, size_t parity_unit_count);
// Returns the tables with which ec_encode_data() multiplies by a matrix of `column_count` columns.
std::vector<unsigned char> expand_coefficients(std::span<const unsigned char> matrix, size_t column_count);

// ISA-L does not modify its inputs.
inline unsigned char* to_isal_pointer(const void* data) {
  return static_cast<unsigned char*>(const_cast<void*>(data));
}

}  // namespace ridge
