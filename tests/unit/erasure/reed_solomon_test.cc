#include "erasure/reed_solomon.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

namespace ridge {
namespace {

RC_GTEST_PROP(ReedSolomon, RebuildsDataAfterAnyToleratedLoss, (uint64_t seed)) {
  std::mt19937_64 random(seed);
  const size_t data_unit_count = 1 + random() % 32;
  const size_t parity_unit_count = 1 + random() % 4;
  const size_t unit_size = 1 + random() % 300;
  const size_t last_unit_size = 1 + random() % unit_size;
  std::vector<Bytes> data_units;
  for (size_t index = 0; index < data_unit_count; ++index) {
    std::string unit(unit_size, '\0');
    std::ranges::generate(unit, [&] { return static_cast<char>(random()); });
    // The bytes after a short unit are not zeros, as in a reused buffer.
    data_units.push_back(
        Bytes::take_string(unit).slice(0, index + 1 == data_unit_count ? last_unit_size : unit_size));
  }
  std::vector<std::optional<Bytes>> units(data_units.begin(), data_units.end());
  for (const Bytes& parity : compute_parity(data_units, unit_size, parity_unit_count))
    units.emplace_back(parity);
  for (size_t count = 0; count < parity_unit_count; ++count) units[random() % units.size()].reset();

  for (size_t index = 0; index < data_unit_count; ++index) {
    std::string expected(data_units[index].view());
    expected.resize(unit_size);
    RC_ASSERT(std::string(rebuild_data_unit(units, data_unit_count, unit_size, index).view()) == expected);
  }
}

}  // namespace
}  // namespace ridge
