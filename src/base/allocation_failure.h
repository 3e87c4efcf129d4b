#pragma once

// Failed allocations of data buffers. An exception that leaves a coroutine ends the process, so it is caught
// where the buffer is allocated, before any state has changed.

#include <new>
#include <string_view>

#include "base/result.h"

namespace ridge {

// ENOMEM. Nothing was changed. It is not part of the wire format, so only code of clients may return it.
// NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange)
inline constexpr ErrorCode kOutOfMemoryCode{255};
inline constexpr std::string_view kAllocationFailureMessage = "out of memory for a data buffer";

// Code that servers also run passes a `code` of the wire format.
inline Error make_allocation_error(ErrorCode code = kOutOfMemoryCode) {
  return {code, std::string(kAllocationFailureMessage)};
}

// True for a result of make_allocation_error(), and for an error whose message includes one.
inline bool has_allocation_failure(const Error& error) {
  return error.message.find(kAllocationFailureMessage) != std::string::npos;
}

// Calls `function`, and returns false if it throws std::bad_alloc.
template <typename Function>
[[nodiscard]] bool try_allocation(Function function) {
  try {
    function();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

}  // namespace ridge
