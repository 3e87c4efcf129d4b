#include "erasure/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/assertion.h"
#include "erasure/coding_matrix.h"

namespace ridge {
namespace {

// Returns one linear combination of `inputs` for each row of `coefficients`.
std::vector<Bytes> combine_units(std::span<const unsigned char> coefficients, std::vector<ByteChain> inputs,
                                 size_t unit_size) {
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(coefficients.size() / inputs.size());
  std::vector<unsigned char> tables = expand_coefficients(coefficients, inputs.size());

  std::vector<Bytes> outputs;
  std::vector<unsigned char*> output_pointers;
  for (int index = 0; index < output_count; ++index) {
    const Buffer buffer(unit_size);
    outputs.push_back(buffer.share());
    output_pointers.push_back(to_isal_pointer(buffer.data()));
  }
  for (ByteChain& input : inputs) {
    RIDGE_ASSERT(input.size() <= unit_size);
    input.append_zeros(unit_size - input.size());
  }

  // Each step covers bytes that are contiguous in every input, so nothing is copied.
  std::vector<std::string_view> remainders(inputs.size());
  std::vector<size_t> slice_counts(inputs.size());
  std::vector<unsigned char*> input_pointers(inputs.size());
  for (size_t offset = 0; offset < unit_size;) {
    size_t step_size = unit_size - offset;
    for (size_t index = 0; index < inputs.size(); ++index) {
      if (remainders[index].empty())
        remainders[index] = inputs[index].get_slices()[slice_counts[index]++].view();
      input_pointers[index] = to_isal_pointer(&remainders[index].front());
      step_size = std::min(step_size, remainders[index].size());
    }
    ec_encode_data(static_cast<int>(step_size), input_count, output_count, tables.data(),
                   input_pointers.data(), output_pointers.data());
    for (std::string_view& remainder : remainders) remainder.remove_prefix(step_size);
    for (unsigned char*& pointer : output_pointers) pointer += step_size;
    offset += step_size;
  }
  return outputs;
}

}  // namespace

std::vector<Bytes> compute_parity(std::span<const Bytes> data_units, size_t unit_size,
                                  size_t parity_unit_count) {
  return compute_parity(std::vector<ByteChain>(data_units.begin(), data_units.end()), unit_size,
                        parity_unit_count);
}

std::vector<Bytes> compute_parity(const std::vector<ByteChain>& data_units, size_t unit_size,
                                  size_t parity_unit_count) {
  return combine_units(make_parity_matrix(data_units.size(), parity_unit_count), data_units, unit_size);
}

Bytes rebuild_data_unit(std::span<const std::optional<Bytes>> units, size_t data_unit_count, size_t unit_size,
                        size_t unit_index) {
  Matrix generator = make_generator_matrix(units.size(), data_unit_count);
  Matrix present_rows;
  std::vector<ByteChain> inputs;
  for (size_t index = 0; index < units.size() && inputs.size() < data_unit_count; ++index) {
    if (!units[index]) continue;
    inputs.push_back(*units[index]);
    const auto row = std::span(generator).subspan(index * data_unit_count, data_unit_count);
    present_rows.insert(present_rows.end(), row.begin(), row.end());
  }
  RIDGE_ASSERT(inputs.size() == data_unit_count, "{} of {} units are present", inputs.size(),
               data_unit_count);
  Matrix inverse(present_rows.size());
  const int status = gf_invert_matrix(present_rows.data(), inverse.data(), static_cast<int>(data_unit_count));
  RIDGE_ASSERT(status == 0);
  return combine_units(std::span(inverse).subspan(unit_index * data_unit_count, data_unit_count), inputs,
                       unit_size)
      .front();
}

}  // namespace ridge
