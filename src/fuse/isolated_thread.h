#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <string>
#include <system_error>
#include <thread>

#include "base/result.h"
#include "fuse/thread_shortage.h"

namespace ridge {

// Gives the calling thread a descriptor table of its own, which has only `kept_descriptor` unless that is -1.
inline Status isolate_thread(int kept_descriptor) {
  if (::close_range(kept_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0 ||
      (kept_descriptor > 0 && ::close_range(0, kept_descriptor - 1, 0) != 0))
    return make_system_error(errno, "close_range");
  return {};
}

// open(2) and close(2) for an isolated thread. ThreadSanitizer intercepts the C library's, and takes equal
// numbers in different descriptor tables for one descriptor.
inline Result<int> open_isolated_descriptor(const std::string& path, int flags) {
  const auto descriptor = static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.c_str(), flags | O_CLOEXEC));
  if (descriptor < 0) return make_system_error(errno, "open");
  return descriptor;
}
inline void close_isolated_descriptor(int descriptor) { ::syscall(SYS_close, descriptor); }

// At a limit on threads, it waits until one can start. A caller could only skip a refresh of the kernel's
// cache, or guess the arguments of a system call.
template <typename Function>
std::future<std::invoke_result_t<Function>> start_thread_with_retries(const Function& function) {
  constexpr std::chrono::milliseconds kRetryInterval(10);
  while (true) {
    try {
      return std::async(std::launch::async, function);
    } catch (const std::system_error&) {
      handle_thread_shortage();
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

// Calls `function`, which returns a Result, on a new thread with an empty descriptor table, and waits for it.
// If `kept_descriptor` is not -1, the table has that one descriptor.
//
// A thread that waits for a FUSE reply survives SIGKILL until /dev/fuse is closed, so it must not share the
// mount's descriptor table. The threads of a ThreadPool need that table.
template <typename Function>
std::invoke_result_t<Function> run_on_isolated_thread(const Function& function, int kept_descriptor = -1) {
  const auto run_function = [&]() -> std::invoke_result_t<Function> {
    RIDGE_TRY(isolate_thread(kept_descriptor));
    return function();
  };
  return start_thread_with_retries(run_function).get();
}

}  // namespace ridge
