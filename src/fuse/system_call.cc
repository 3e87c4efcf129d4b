#include "fuse/system_call.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <sstream>

#include "runtime/runtime.h"

namespace ridge {
namespace {

// A thread that has sent a request is still running until it starts to wait for the reply.
constexpr Duration kRunningPollInterval = 100us;
constexpr int kMaxPollCount = 20'000;
constexpr int64_t kNoSystemCall = -1;

struct SystemCall {
  int64_t number = kNoSystemCall;
  std::array<uint64_t, 6> arguments{};
};

// The format is that of proc_pid_syscall(5).
Task<SystemCall> read_system_call(pid_t thread_id) {
  SystemCall call;
  for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    std::ifstream file(fmt::format("/proc/{}/syscall", thread_id));
    std::string first_word;
    if (!(file >> first_word)) break;
    if (first_word != "running") {
      call.number = std::strtoll(first_word.c_str(), nullptr, 10);
      for (uint64_t& argument : call.arguments) file >> std::hex >> argument;
      break;
    }
    co_await sleep_for(kRunningPollInterval);
  }
  co_return call;
}

// The format is that of proc_pid_stat(5).
bool is_exiting(pid_t thread_id) {
  constexpr uint64_t kExitingFlag = 0x4;  // The kernel's PF_EXITING.
  constexpr int kFieldCountBeforeFlags = 6;
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", thread_id)), text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int index = 0; index < kFieldCountBeforeFlags; ++index) fields >> text;
  uint64_t flags = 0;
  fields >> flags;
  return (flags & kExitingFlag) != 0;
}

AccessMask get_open_access(uint64_t flags) {
  // A descriptor with O_PATH can be opened again through /proc, in any mode and without a lookup.
  if ((flags & O_PATH) != 0) return kReadAccess | kWriteAccess;
  if ((flags & O_ACCMODE) == O_RDONLY) return kReadAccess;
  return (flags & O_ACCMODE) == O_WRONLY ? kWriteAccess : kReadAccess | kWriteAccess;
}

}  // namespace

Task<bool> is_filling_cache_without_mapping(pid_t thread_id) {
  const int64_t number = (co_await read_system_call(thread_id)).number;
  co_return number == SYS_sendfile || number == SYS_splice || number == SYS_copy_file_range ||
      number == SYS_fadvise64 || number == SYS_readahead;
}

Task<bool> is_closing_implicitly(pid_t thread_id) {
  // A thread that was killed during its close may be gone.
  if (is_exiting(thread_id) || (thread_id != 0 && ::getpgid(thread_id) < 0)) co_return true;
  const int64_t number = (co_await read_system_call(thread_id)).number;
  co_return number != kNoSystemCall&& number != SYS_close&& number != SYS_io_uring_enter;
}

Task<AccessMask> get_special_file_access(pid_t thread_id) {
  const SystemCall call = co_await read_system_call(thread_id);
  switch (call.number) {
    case SYS_openat:
      co_return get_open_access(call.arguments[2]);
#ifdef SYS_open
    case SYS_open:
      co_return get_open_access(call.arguments[1]);
    case SYS_creat:
#endif
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      co_return kWriteAccess;
    case SYS_openat2:  // Its flags are in the caller's memory.
      co_return kReadAccess | kWriteAccess;
    default:
      co_return 0;
  }
}

Task<bool> is_lookup_retried(pid_t thread_id) {
  const int64_t number = (co_await read_system_call(thread_id)).number;
  co_return number == SYS_openat || number == SYS_statx || number == SYS_newfstatat || number == SYS_chdir;
}

}  // namespace ridge
