#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <future>
#include <memory>
#include <thread>

#include "client/client.h"
#include "runtime/real/real_runtime.h"

namespace ridge {

// A Client on an event loop thread of its own. Thread-safe, but never to be destroyed on that thread.
class ClientThread {
 public:
  static Result<std::shared_ptr<ClientThread>> connect(ClientOptions options);
  // Closes the client.
  ~ClientThread();

  // Runs the task that `function` returns on the loop thread, and returns its result, which is not void.
  template <typename Function>
  auto run_task(Function function) {
    return start_task(function).get();
  }
  // Like run_task(), but polls `should_cancel` on the calling thread. Once that returns true, it destroys an
  // unfinished task and returns kInterrupted. In a child that was forked during the call, it returns
  // kInterrupted and leaves the task untouched.
  Status run_cancellable_task(absl::FunctionRef<Task<Status>()> function,
                              absl::FunctionRef<bool()> should_cancel);
  // Calls `function` on the loop thread, in the order of posting.
  void post(absl::AnyInvocable<void()> function) { runtime_.post(std::move(function)); }

  // Starts Client::save_open_files(). The result becomes ready when that has finished.
  std::future<void> start_exit_task();

  // True in a child of fork(), where the loop thread does not exist and the object must be left untouched.
  bool is_inherited() const;
  // True once OPENSSL_cleanup() has stopped the loop threads for good.
  static bool have_all_stopped();
  bool is_running() const { return !is_inherited() && !have_all_stopped(); }
  const Credentials& get_credentials() const { return credentials_; }
  // For a call that creates files or directories with `umask`.
  Credentials make_credentials(uint32_t umask) const;
  uint64_t get_write_buffer_bytes() const { return write_buffer_bytes_; }
  // For the loop thread only.
  Client& get_client() { return *client_; }

 private:
  static void renew_exit_handler();
  explicit ClientThread(uint64_t write_buffer_bytes);

  // `function` must outlive the task.
  template <typename Function>
  auto start_task(Function& function) -> std::future<decltype(function().await_resume())> {
    renew_exit_handler();
    std::promise<decltype(function().await_resume())> promise;
    auto future = promise.get_future();
    runtime_.post([this, &function, promise = std::move(promise)]() mutable {
      tasks_.spawn(fulfill_promise(function(), std::move(promise)));
    });
    return future;
  }
  // The task is destroyed before the caller continues, because it may refer to the caller's locals.
  template <typename T>
  static Task<> fulfill_promise(Task<T> task, std::promise<T> promise) {
    T result = co_await Task<T>(std::move(task));
    promise.set_value(std::move(result));
  }
  Task<Status> open_client(ClientOptions options);
  Task<Status> close_client();
  Task<> run_exit_task(std::promise<void> promise);
  Task<> serve_calls();

  const pid_t process_id_;
  const Credentials credentials_;
  const uint64_t write_buffer_bytes_;
  RealRuntime runtime_;
  std::unique_ptr<Client> client_;
  Event stop_requested_;
  bool is_closing_ = false;
  TaskGroup exit_tasks_;
  TaskGroup tasks_;
  std::thread thread_;
};

}  // namespace ridge
