#pragma once

#include <concepts>
#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace ridge {
namespace task_internal {

// Passes the current exception to the handler of runtime/exception_handler.h, or terminates the process.
void handle_exception() noexcept;

template <typename T>
struct ReturnSlot {
  // A parameter of type T would add a temporary to the coroutine's frame for each co_return statement.
  template <std::convertible_to<T> Value = T>
  void return_value(Value&& result) {
    value.emplace(std::forward<Value>(result));
  }
  T take_value() { return std::move(*value); }
  std::optional<T> value;
};

template <>
struct ReturnSlot<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace task_internal

// A coroutine that starts when it is awaited, and runs on the thread that awaits it.
//
// Destroying a suspended Task cancels it: its locals are destroyed and it never resumes. Every awaitable
// therefore unregisters itself in its destructor, and cleanup that must survive cancellation belongs in
// destructors. Reference parameters must outlive the Task, which holds for `co_await function(argument)`.
// A lambda with captures must not be a coroutine; let it call a named coroutine instead.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ReturnSlot<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept {
      task_internal::handle_exception();
      continuation = std::noop_coroutine();
    }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    handle_.promise().continuation = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

}  // namespace ridge
