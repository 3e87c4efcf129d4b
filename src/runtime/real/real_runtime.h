#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <optional>
#include <type_traits>

#include "base/result.h"
#include "runtime/real/poller.h"
#include "runtime/real/thread_pool.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace ridge {

struct RealRuntimeOptions {
  // When false, disk reads and writes take the path of a kernel that refuses io_uring.
  bool is_io_uring_enabled = true;
};

// The event loop of one operating system thread. It may be constructed on another thread than the one that
// calls run(). It starts helper threads only on demand. Its descriptors are close-on-exec, and neither its
// sockets nor its helper threads raise SIGPIPE. Destroy everything that uses it first.
class RealRuntime final : public Runtime {
 public:
  explicit RealRuntime(RealRuntimeOptions options = {});
  ~RealRuntime() override;

  // Runs the loop on the calling thread until `task` ends, and returns its result. It may be called again.
  template <typename T>
  T run(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_loop(std::move(task));
    } else {
      std::optional<T> result;
      run_loop(store_result(std::move(task), result));
      return std::move(*result);
    }
  }

  // Thread-safe. Calls `function` on the loop thread inside run(), in the order of posting. Functions that
  // are still queued when the runtime is destroyed are destroyed without being called.
  void post(absl::AnyInvocable<void()> function);

  // Returns the number of the next SIGTERM or SIGINT. From the start of this task until the runtime is
  // destroyed, these signals do not end the process. Only one runtime at a time may use it.
  Task<int> wait_for_termination_signal();

  // The pool of run_blocking().
  ThreadPool& get_thread_pool();
  Poller& get_poller();

  TimePoint get_time() const override;
  WallTime get_wall_time() const override;
  Network& get_network() override;
  FileSystem& get_file_system() override;
  void fill_secure_random(std::span<char> output) override;
  Task<> run_bulk_work(size_t byte_count, absl::FunctionRef<void()> function) override;

 private:
  friend class BlockingCall;
  struct Implementation;

  void run_loop(Task<> task);
  void run_iteration();
  // Runs the loop on the calling thread, without the domain that is in a BlockingCall.
  void run_other_domains(const std::atomic<bool>& is_in_call, TimePoint deadline);

  std::unique_ptr<Implementation> implementation_;
  uint64_t iteration_count_ = 0;
};

// Returns get_runtime(), which must be a RealRuntime.
RealRuntime& get_real_runtime();

// ThreadPool::run() on the runtime's pool of two threads. Use a ThreadPool of your own for more parallelism.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_blocking(Function function) {
  return get_real_runtime().get_thread_pool().run(std::move(function));
}

// For a process that serves others. Ignores SIGHUP, SIGUSR1 and SIGUSR2, which a closed terminal and log
// rotation send. An orderly stop would not do: systemd restarts no unit after a clean exit.
void ignore_reload_signals();

}  // namespace ridge
