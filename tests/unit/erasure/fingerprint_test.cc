#include "erasure/fingerprint.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "erasure/reed_solomon.h"

namespace ridge {
namespace {

std::string make_random_data(std::mt19937_64& random) {
  std::string data(1 + random() % (random() % 2 == 0 ? 200 : 100'000), '\0');
  std::ranges::generate(data, [&] { return static_cast<char>(random()); });
  return data;
}

RC_GTEST_PROP(Fingerprint, CommutesWithParityAndConcatenation, (uint64_t seed)) {
  std::mt19937_64 random(seed);
  const Fingerprinter fingerprinter(random());
  const Bytes data = Bytes::take_string(make_random_data(random));
  const size_t unit_size = 1 + data.size() / (1 + random() % 32);
  std::vector<Bytes> units;
  std::vector<Fingerprint> unit_fingerprints;
  for (size_t offset = 0; offset < data.size(); offset += unit_size) {
    units.push_back(data.slice(offset, std::min(unit_size, data.size() - offset)));
    unit_fingerprints.push_back(fingerprinter.compute_fingerprint(units.back().view()));
  }
  std::vector<Fingerprint> parity_fingerprints;
  for (const Bytes& parity : compute_parity(units, unit_size, 1 + random() % 4))
    parity_fingerprints.push_back(fingerprinter.compute_fingerprint(parity.view()));

  RC_ASSERT(compute_parity_fingerprints(unit_fingerprints, parity_fingerprints.size()) ==
            parity_fingerprints);
  RC_ASSERT(fingerprinter.concatenate_fingerprints(unit_fingerprints, unit_size) ==
            fingerprinter.compute_fingerprint(data.view()));
}

RC_GTEST_PROP(Fingerprint, ChangesIfTwoBytesChangeAlike, (uint64_t seed)) {
  std::mt19937_64 random(seed);
  const Fingerprinter fingerprinter(random());
  const size_t distance = size_t{1} << random() % 14;
  std::string data = make_random_data(random) + std::string(distance, 'x');
  const Fingerprint original = fingerprinter.compute_fingerprint(data);
  const size_t offset = random() % (data.size() - distance);
  data[offset] ^= 1;
  RC_ASSERT(fingerprinter.compute_fingerprint(data) != original);
  data[offset + distance] ^= 1;
  RC_ASSERT(fingerprinter.compute_fingerprint(data) != original);
}

// The bound on collisions holds only in a field. The ring is one if the powers of y are all nonzero elements.
TEST(Fingerprint, ModulusIsPrimitive) {
  constexpr uint64_t kNonzeroElementCount = (uint64_t{1} << 48) - 1;
  const Fingerprinter fingerprinter(0x100);
  const auto get_power = [&](uint64_t exponent) {
    return fingerprinter.concatenate_fingerprints(std::array<Fingerprint, 2>{0, 1}, exponent);
  };
  EXPECT_EQ(get_power(kNonzeroElementCount), 1U);
  for (const uint64_t prime_factor : {3, 5, 7, 13, 17, 97, 241, 257, 673})
    EXPECT_NE(get_power(kNonzeroElementCount / prime_factor), 1U) << prime_factor;
}

}  // namespace
}  // namespace ridge
