#pragma once

#include <cstdlib>
#include <numeric>
#include <vector>

#include "support/simulation_test.h"

namespace ridge {

// Returns RIDGE_SEED_COUNT consecutive seeds from get_test_seed(). Without RIDGE_SEED_COUNT it returns
// `default_count` of them, or just one if RIDGE_SEED is set.
inline std::vector<uint64_t> list_test_seeds(uint64_t default_count) {
  const char* count_text = std::getenv("RIDGE_SEED_COUNT");
  if (std::getenv("RIDGE_SEED") != nullptr) default_count = 1;
  std::vector<uint64_t> seeds(count_text == nullptr ? default_count : std::stoull(count_text));
  std::iota(seeds.begin(), seeds.end(), get_test_seed());
  return seeds;
}

}  // namespace ridge
