#pragma once

#include "base/codec.h"

namespace ridge {

// For a value of a group's store. The store verifies checksums, so a failure is a broken invariant.
template <typename Value>
Value decode_stored_value(std::string_view bytes) {
  Result<Value> value = decode<Value>(bytes);
  RIDGE_ASSERT(value, "the metadata store holds a {}", value.error().message);
  return std::move(*value);
}

}  // namespace ridge
