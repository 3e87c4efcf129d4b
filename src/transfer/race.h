#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task_group.h"

namespace ridge {
namespace race_internal {

template <typename T>
struct State {
  std::vector<std::optional<T>> values;
  size_t success_count = 0;
  size_t failure_count = 0;
  std::string failures;
  Condition attempt_finished;
};

template <typename T>
Task<> run_attempt(Task<Result<T>> attempt, size_t index, State<T>& state) {
  Result<T> result = co_await attempt;
  if (result) {
    state.values[index] = std::move(*result);
    ++state.success_count;
  } else {
    state.failures += (state.failure_count++ == 0 ? "" : "; ") + result.error().message;
  }
  state.attempt_finished.notify_all();
}

}  // namespace race_internal

// Runs start_attempt(0), start_attempt(1) and so on until `needed_count` of them succeed, and cancels the
// rest. It starts `needed_count` at once, and one more after each failure and after each `hedge_delay` if
// may_hedge() agrees.
// Returns the values by attempt index, or kDataUnavailable with the messages of the failures.
template <typename T, typename HedgePredicate, typename AttemptFactory>
Task<Result<std::vector<std::optional<T>>>> race_attempts(size_t needed_count, size_t attempt_count,
                                                          Duration hedge_delay, HedgePredicate may_hedge,
                                                          AttemptFactory start_attempt) {
  race_internal::State<T> state{.values = std::vector<std::optional<T>>(attempt_count)};
  TaskGroup attempts;
  size_t started_count = 0;
  size_t hedge_count = 0;
  while (state.success_count < needed_count) {
    if (attempt_count - state.failure_count < needed_count) {
      co_return Error{ErrorCode::kDataUnavailable, std::move(state.failures)};
    }
    if (started_count == attempt_count) {
      co_await state.attempt_finished.wait();
    } else if (started_count < needed_count + state.failure_count + hedge_count) {
      attempts.spawn(race_internal::run_attempt<T>(start_attempt(started_count), started_count, state));
      ++started_count;
    } else if (!co_await state.attempt_finished.wait_for(hedge_delay) && may_hedge()) {
      ++hedge_count;
    }
  }
  attempts.cancel_all();
  co_return std::move(state.values);
}

}  // namespace ridge
