#pragma once

#include <type_traits>

#include "base/result.h"
#include "runtime/runtime.h"

namespace ridge {

// For a file that the caller gives up if it cannot be read. Repeats the task of `read` until it succeeds,
// reports kNotFound, or has failed three times. A lack of descriptors (kBusy) does not count as a failure.
template <typename Read>
std::invoke_result_t<Read> repeat_failed_read(Read read) {
  constexpr int kMaxFailureCount = 3;
  for (int failure_count = 0;; co_await sleep_for(100ms)) {
    auto result = co_await read();
    if (result || result.has_error_code(ErrorCode::kNotFound)) co_return result;
    if (!result.has_error_code(ErrorCode::kBusy) && ++failure_count == kMaxFailureCount) co_return result;
  }
}

}  // namespace ridge
