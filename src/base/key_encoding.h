#pragma once

// Keys of the metadata store, built so that byte order equals the order of their components.

#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/assertion.h"

namespace ridge {

// Concatenates the components: integers and enumerations in big-endian order at their full width, and text
// as it is, so text can only come last.
template <typename... Components>
std::string make_key(const Components&... components) {
  std::string key;
  const auto append_component = [&key]<typename Component>(const Component& component) {
    if constexpr (std::is_integral_v<Component> || std::is_enum_v<Component>) {
      for (int shift = 8 * (static_cast<int>(sizeof(Component)) - 1); shift >= 0; shift -= 8) {
        key.push_back(static_cast<char>(static_cast<uint64_t>(component) >> shift));
      }
    } else {
      key.append(component);
    }
  };
  (append_component(components), ...);
  return key;
}

// Removes a fixed-width component from the front of `key`, and returns it.
template <typename Component>
Component take_key_component(std::string_view& key) {
  RIDGE_ASSERT(key.size() >= sizeof(Component));
  uint64_t value = 0;
  for (const char byte : key.substr(0, sizeof(Component))) value = value << 8 | static_cast<uint8_t>(byte);
  key.remove_prefix(sizeof(Component));
  return static_cast<Component>(value);
}

// Returns the smallest key that is greater than every key that starts with `prefix`.
inline std::string get_prefix_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  RIDGE_ASSERT(!prefix.empty());
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

}  // namespace ridge
