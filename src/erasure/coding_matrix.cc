#include "erasure/coding_matrix.h"

#include <isa-l/erasure_code.h>

namespace ridge {
namespace {

// ISA-L expands each coefficient to a table of this size.
constexpr size_t kTableSize = 32;

}  // namespace

Matrix make_generator_matrix(size_t unit_count, size_t data_unit_count) {
  Matrix matrix(unit_count * data_unit_count);
  gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(unit_count), static_cast<int>(data_unit_count));
  return matrix;
}

Matrix make_parity_matrix(size_t data_unit_count, size_t parity_unit_count) {
  Matrix matrix = make_generator_matrix(data_unit_count + parity_unit_count, data_unit_count);
  matrix.erase(matrix.begin(), matrix.begin() + static_cast<ptrdiff_t>(data_unit_count * data_unit_count));
  return matrix;
}

std::vector<unsigned char> expand_coefficients(std::span<const unsigned char> matrix, size_t column_count) {
  std::vector<unsigned char> tables(matrix.size() * kTableSize);
  ec_init_tables(static_cast<int>(column_count), static_cast<int>(matrix.size() / column_count),
                 to_isal_pointer(matrix.data()), tables.data());
  return tables;
}

}  // namespace ridge
