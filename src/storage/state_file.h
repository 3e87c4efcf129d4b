#pragma once

// Small files that hold one struct twice, each copy with the format version and a checksum.

#include <string>

#include "base/codec.h"
#include "runtime/task.h"

namespace ridge::storage {

Task<Status> write_state_payload(std::string path, std::string payload);
Task<Result<std::string>> read_state_payload(std::string path, bool may_rewrite);

// Replaces the file atomically and durably.
template <typename State>
Task<Status> write_state_file(std::string path, const State& state) {
  return write_state_payload(std::move(path), encode(state));
}

// With `may_rewrite`, restores a damaged copy, and raises the version in the file, so that older programs
// refuse the target. Errors: kNotFound; kCorrupt if both copies are damaged; kProtocol for a newer format
// version.
template <typename State>
Task<Result<State>> read_state_file(std::string path, bool may_rewrite = true) {
  RIDGE_CO_ASSIGN(const std::string payload, co_await read_state_payload(std::move(path), may_rewrite));
  co_return decode<State>(payload);
}

}  // namespace ridge::storage
