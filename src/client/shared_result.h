#pragma once

#include <memory>
#include <optional>

#include "runtime/task_group.h"

namespace ridge {

// The result of a task that several coroutines wait for. Cancelling one of them does not cancel the task.
template <typename T>
class SharedResult {
 public:
  static std::shared_ptr<SharedResult> start_task(TaskGroup& group, Task<T> task) {
    auto result = std::make_shared<SharedResult>();
    group.spawn(run_task(result, std::move(task)));
    return result;
  }

  void set_value(T value) {
    value_.emplace(std::move(value));
    finished_.set();
  }
  bool has_value() const { return value_.has_value(); }
  // The caller keeps a reference to this object while it waits.
  Event::Awaiter wait() { return finished_.wait(); }
  const T& get_value() const { return *value_; }

 private:
  static Task<> run_task(std::shared_ptr<SharedResult> result, Task<T> task) {
    result->set_value(co_await task);
  }

  std::optional<T> value_;
  Event finished_;
};

}  // namespace ridge
