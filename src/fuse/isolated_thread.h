#pragma once

#include <semaphore.h>
#include <unistd.h>

#include <functional>
#include <future>
#include <thread>

#include "base/result.h"

namespace ridge {

// Calls `function`, which returns a Result, on a new thread with an empty descriptor table, and waits for it.
// If `kept_descriptor` is not -1, the table has that one descriptor.
//
// A thread that waits for a FUSE reply survives SIGKILL until /dev/fuse is closed, so it must not share the
// mount's descriptor table. The threads of a ThreadPool need that table.
template <typename Function>
std::invoke_result_t<Function> run_on_isolated_thread(const Function& function, int kept_descriptor = -1) {
  const auto run_function = [&]() -> std::invoke_result_t<Function> {
    if (::close_range(kept_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0 ||
        (kept_descriptor > 0 && ::close_range(0, kept_descriptor - 1, 0) != 0))
      return make_system_error(errno, "close_range");
    return function();
  };
  return std::async(std::launch::async, run_function).get();
}

// The same for frequent calls from one thread, which share an isolated thread.
class IsolatedThread {
 public:
  ~IsolatedThread() {
    function_ = nullptr;
    submitted_.release();
  }

  // Waits for `function`. It is not called if the thread could not be isolated.
  void run_function(std::function<void()> function) {
    function_ = std::move(function);
    submitted_.release();
    finished_.acquire();
  }

 private:
  // Unlike std::binary_semaphore, it does not spin before it sleeps.
  class Signal {
   public:
    Signal() { ::sem_init(&semaphore_, 0, 0); }
    Signal(const Signal&) = delete;
    ~Signal() { ::sem_destroy(&semaphore_); }
    void release() { ::sem_post(&semaphore_); }
    void acquire() {
      while (::sem_wait(&semaphore_) != 0) continue;
    }

   private:
    sem_t semaphore_{};
  };

  void run_functions() {
    const bool is_isolated = ::close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0;
    for (submitted_.acquire(); function_; submitted_.acquire()) {
      if (is_isolated) function_();
      finished_.release();
    }
  }

  std::function<void()> function_;
  Signal submitted_;
  Signal finished_;
  std::jthread thread_{[this] { run_functions(); }};
};

}  // namespace ridge
