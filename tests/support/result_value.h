#pragma once

#include <stdexcept>

#include "base/result.h"

namespace ridge {

// Enables Result::value() in tests that are not coroutines: an error fails the test with its message.
[[noreturn]] inline void throw_exception_from_error(const Error& error, const boost::source_location&) {
  throw std::runtime_error(error.message);
}

}  // namespace ridge
