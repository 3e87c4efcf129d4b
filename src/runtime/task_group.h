#pragma once

#include <optional>
#include <vector>

#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace ridge {

// Owns concurrent tasks, and cancels the unfinished ones when it is destroyed. Declare it after everything
// that its tasks use. A task must not cancel or destroy the group that it runs in.
class TaskGroup {
 public:
  TaskGroup() = default;
  TaskGroup(const TaskGroup&) = delete;
  ~TaskGroup() { cancel_all(); }

  // Runs `task` at once, up to its first suspension.
  void spawn(Task<> task);
  void cancel_all();
  // Waits until at most `max_task_count` tasks are unfinished. Use a positive count to bound concurrency.
  Task<> join(size_t max_task_count = 0);
  size_t size() const { return children_.size(); }

 private:
  struct Child : boost::intrusive::list_base_hook<> {
    std::coroutine_handle<> handle;
  };
  struct ChildCoroutine;

  static ChildCoroutine run_child(TaskGroup& group, Task<> task);

  boost::intrusive::list<Child> children_;
  Condition child_finished_;
  TaskDomain domain_ = get_current_domain();
};

// Adapts `task` for TaskGroup::spawn(): stores its value in `result`, then sets `finished` if that is given.
template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result, Event* finished = nullptr) {
  result.emplace(co_await task);
  if (finished != nullptr) finished->set();
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> when_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskGroup group;
  for (size_t index = 0; index < tasks.size(); ++index) {
    group.spawn(store_result(std::move(tasks[index]), slots[index]));
  }
  co_await group.join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Returns the result of `task`, or cancels it and returns nullopt after `timeout`.
template <typename T>
Task<std::optional<T>> with_timeout(Duration timeout, Task<T> task) {
  std::optional<T> result;
  Event finished;
  TaskGroup group;
  group.spawn(store_result(std::move(task), result, &finished));
  co_await finished.wait_until(get_time() + timeout);
  co_return result;
}

// The same for a task without a value. Returns false after `timeout`.
Task<bool> with_timeout(Duration timeout, Task<> task);

}  // namespace ridge
