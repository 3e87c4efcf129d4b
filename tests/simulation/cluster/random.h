#pragma once

// Draws from the generator of the calling simulated process.

#include <initializer_list>
#include <iterator>

#include "runtime/runtime.h"

namespace ridge {

// Both bounds are inclusive.
inline uint32_t draw_integer(uint32_t minimum, uint32_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(get_runtime().get_random());
}

inline bool draw_boolean(double probability) {
  return std::bernoulli_distribution(probability)(get_runtime().get_random());
}

template <typename Container>
auto& draw_element(Container& elements) {
  return elements[draw_integer(0, std::size(elements) - 1)];
}

template <typename T>
T draw_value(std::initializer_list<T> values) {
  return values.begin()[draw_integer(0, values.size() - 1)];
}

// Selects among `size` alternatives. Each run draws its own weights and makes many of them zero, because an
// alternative that is always present hides the bugs that need its absence.
class RandomMix {
 public:
  RandomMix() = default;
  explicit RandomMix(size_t size) {
    std::vector<double> weights(size);
    for (double& weight : weights) weight = draw_value({0, 0, 1, 1, 4});
    draw_element(weights) += 1;
    distribution_ = {weights.begin(), weights.end()};
  }

  size_t draw_index() { return distribution_(get_runtime().get_random()); }

 private:
  std::discrete_distribution<size_t> distribution_;
};

}  // namespace ridge
