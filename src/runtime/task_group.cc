#include "runtime/task_group.h"

#include <variant>

namespace ridge {
namespace {

Task<std::monostate> add_empty_value(Task<> task) {
  co_await task;
  co_return {};
}

}  // namespace

// A coroutine that starts at once, is listed in its group while it exists, and frees itself at its end.
struct TaskGroup::ChildCoroutine {
  struct promise_type : Child {
    promise_type(TaskGroup& owner, Task<>& /*task*/) : group(owner) {
      handle = std::coroutine_handle<promise_type>::from_promise(*this);
      group.children_.push_back(*this);
    }
    promise_type(const promise_type&) = delete;
    ~promise_type() {
      group.children_.erase(group.children_.iterator_to(*this));
      group.child_finished_.notify_all();
    }

    ChildCoroutine get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }

    TaskGroup& group;
  };
};

TaskGroup::ChildCoroutine TaskGroup::run_child(TaskGroup& /*group*/, Task<> task) { co_await task; }

void TaskGroup::spawn(Task<> task) {
  const DomainScope scope(domain_);
  run_child(*this, std::move(task));
}

void TaskGroup::cancel_all() {
  while (!children_.empty()) children_.back().handle.destroy();
}

Task<> TaskGroup::join(size_t max_task_count) {
  while (children_.size() > max_task_count) co_await child_finished_.wait();
}

Task<bool> with_timeout(Duration timeout, Task<> task) {
  co_return (co_await with_timeout(timeout, add_empty_value(std::move(task)))).has_value();
}

}  // namespace ridge
