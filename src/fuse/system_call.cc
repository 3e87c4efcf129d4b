#include "fuse/system_call.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <span>
#include <sstream>

#include "fuse/isolated_thread.h"
#include "fuse/proc_inspector.h"
#include "runtime/synchronization.h"
#include "runtime/task_group.h"

namespace ridge {
namespace {

// A thread that has sent a request is still running until it starts to wait for the reply.
constexpr Duration kRunningPollInterval = 100us;
constexpr Duration kMaxPreemptionTime = 1s;
constexpr Duration kCallReturnTimeout = 10s;
constexpr Duration kCallReturnCpuTime = 20ms;
constexpr Duration kCallReturnPollInterval = 1ms;
constexpr Duration kExecvePollInterval = 100ms;
constexpr int kIdlePollCount = 2;
constexpr int kImmediatePollCount = 8;
constexpr int kCpuTimePollCount = 16;
constexpr int kMaxPollCount = 20'000;
constexpr size_t kMaxSystemCallLineSize = 255;
// Well below the default limit of 1,024 descriptors. Each holds a page of kernel memory.
constexpr size_t kMaxCachedDescriptorCount = 256;
constexpr std::array<int64_t, 3> kCallsWithUnknownFlags = {kNoSystemCall, SYS_openat2, SYS_io_uring_enter};

// The kernel also sends a getattr for the permission check of each directory in a path. None of these calls
// returns times.
constexpr auto kCallsWithoutTimes = std::to_array<int64_t>({
#ifdef SYS_open
    SYS_open,      SYS_creat,     SYS_access,    SYS_mkdir,      SYS_unlink,     SYS_rename,   SYS_link,
    SYS_symlink,   SYS_readlink,  SYS_chmod,     SYS_chown,
#endif
    SYS_openat,    SYS_openat2,   SYS_faccessat, SYS_faccessat2, SYS_mkdirat,    SYS_mknodat,  SYS_unlinkat,
    SYS_renameat,  SYS_renameat2, SYS_linkat,    SYS_symlinkat,  SYS_readlinkat, SYS_fchmodat, SYS_fchownat,
    SYS_utimensat, SYS_truncate,  SYS_getxattr,  SYS_lgetxattr,  SYS_chdir,      SYS_execve});

constexpr auto kDescriptorCalls =
    std::to_array<int64_t>({SYS_fstat, SYS_fchdir, SYS_fchmod, SYS_fchown, SYS_fgetxattr, SYS_fsetxattr,
                            SYS_flistxattr, SYS_fremovexattr});

// The format is that of proc_pid_status(5). A read of /proc/TID/stat would wait for an execve(2).
std::string read_status(pid_t thread_id) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/status", thread_id)), text, '\0');
  return text;
}

bool has_thread_state(pid_t thread_id, char state) {
  return read_status(thread_id).find(fmt::format("\nState:\t{}", state)) != std::string::npos;
}

// Returns nullopt if the thread has ended. The format is that of the kernel's sched-stats.rst.
std::optional<uint64_t> find_cpu_time(pid_t thread_id) {
  uint64_t cpu_time_ns = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/schedstat", thread_id)) >> cpu_time_ns)) return std::nullopt;
  return cpu_time_ns;
}

std::optional<uint64_t> find_cpu_time_if_runnable(pid_t thread_id) {
  return has_thread_state(thread_id, 'R') ? find_cpu_time(thread_id) : std::nullopt;
}

// An open /proc/TID/syscall. It makes no call that ThreadSanitizer intercepts, so an isolated thread can use
// it.
class SystemCallFile {
 public:
  explicit SystemCallFile(pid_t thread_id)
      : descriptor_(open_isolated_descriptor(fmt::format("/proc/{}/syscall", thread_id), O_RDONLY)) {}
  SystemCallFile(const SystemCallFile&) = delete;
  ~SystemCallFile() {
    if (descriptor_) close_isolated_descriptor(*descriptor_);
  }

  bool read_text(std::span<char> text) const {
    return descriptor_ && ::syscall(SYS_pread64, *descriptor_, text.data(), text.size(), off_t{0}) > 0;
  }

 private:
  const Result<int> descriptor_;
};

// The kernel checks the privilege at each read. A descriptor refers to its thread, not to the id, so a read
// fails once the thread has ended.
bool read_system_call_file(pid_t thread_id, std::span<char> text) {
  thread_local absl::flat_hash_map<pid_t, std::unique_ptr<SystemCallFile>> files;
  if (const auto entry = files.find(thread_id); entry != files.end()) {
    if (entry->second->read_text(text)) return true;
    files.erase(entry);
  }
  auto file = std::make_unique<SystemCallFile>(thread_id);
  if (!file->read_text(text)) return false;
  if (files.size() >= kMaxCachedDescriptorCount) files.clear();
  files.emplace(thread_id, std::move(file));
  return true;
}

// The same for a thread of a CallerReader. Returns no string on failure.
CallerReader::Strings read_system_call_line(pid_t thread_id) {
  std::string line(kMaxSystemCallLineSize, '\0');
  if (!read_system_call_file(thread_id, line)) return {};
  return {std::move(line)};
}

// The format is that of proc_pid_syscall(5).
Task<SystemCall> poll_system_call(pid_t thread_id, CallerReader* reader, Duration max_cpu_time) {
  SystemCall call;
  std::optional<uint64_t> start_cpu_time_ns;
  for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    std::array<char, kMaxSystemCallLineSize + 1> text{};
    if (reader != nullptr) {
      const CallerReader::Strings lines =
          co_await reader->run_read(thread_id, std::bind_front(read_system_call_line, thread_id));
      if (lines.empty()) break;
      lines.front().copy(text.data(), text.size() - 1);
    } else if (!read_system_call_file(thread_id, std::span(text).first(text.size() - 1))) {
      break;
    }
    if (!std::string_view(text.data()).starts_with("running")) {
      char* next_field = nullptr;
      call.number = std::strtoll(text.data(), &next_field, 10);
      for (uint64_t& argument : call.arguments) argument = std::strtoull(next_field, &next_field, 16);
      call.stack_pointer = std::strtoull(next_field, &next_field, 16);
      call.program_counter = std::strtoull(next_field, nullptr, 16);
      // A worker of io_uring has no stack pointer, and the other registers of the thread that started it.
      if (call.stack_pointer == 0) {
        call = {SYS_io_uring_enter};
      } else if (std::max(call.stack_pointer, call.program_counter) <= UINT32_MAX) {
        call = {};  // A 32-bit program has other call numbers.
      }
      break;
    }
    if (poll_count < kImmediatePollCount) continue;
    if (const auto cpu_time_ns =
            poll_count % kCpuTimePollCount == 0 ? find_cpu_time_if_runnable(thread_id) : std::nullopt) {
      if (!start_cpu_time_ns) start_cpu_time_ns = cpu_time_ns;
      call.is_running = std::chrono::nanoseconds(*cpu_time_ns - *start_cpu_time_ns) >= max_cpu_time;
      if (call.is_running) break;
    }
    co_await sleep_for(kRunningPollInterval);
  }
  co_return call;
}

}  // namespace

std::optional<int> find_open_flags(const SystemCall& call) {
  if (call.number == SYS_openat) return static_cast<int>(call.arguments[2]);
#ifdef SYS_open
  if (call.number == SYS_open) return static_cast<int>(call.arguments[1]);
  if (call.number == SYS_creat) return O_WRONLY | O_CREAT | O_TRUNC;
#endif
  return std::nullopt;
}

uint64_t hash_registers(const SystemCall& call) {
  return absl::HashOf(call.number, call.arguments, call.stack_pointer, call.program_counter);
}

dev_t read_device_id(const std::string& path) {
  struct statx status{};
  ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

Task<SystemCall> read_system_call(pid_t thread_id) {
  return poll_system_call(thread_id, nullptr, Duration::max());
}

Task<SystemCall> read_system_call(pid_t thread_id, CallerReader& reader, Duration max_cpu_time) {
  return poll_system_call(thread_id, &reader, max_cpu_time);
}

Task<> wait_for_execve(pid_t thread_id) {
  while (true) {
    co_await sleep_for(kExecvePollInterval);
    if (read_status(thread_id).find("\nVmExe:\t       0 kB\nVmLib:\t       0 kB") != std::string::npos)
      co_return;
  }
}

// The format is that of proc_pid_fdinfo(5). Unlike a stat(2) of the descriptor, it asks no file system.
DescriptorInfo read_descriptor_info(const std::string& info_path) {
  std::ifstream file(info_path);
  DescriptorInfo info;
  for (std::string word; file >> word;) {
    if (word == "pos:") file >> info.position;
    if (word == "flags:") file >> std::oct >> info.flags >> std::dec;
    if (uint64_t number = 0; word == "ino:" && file >> number) {
      info.inode_id = InodeId{number};
      break;
    }
  }
  return info;
}

DescriptorInfo read_descriptor_info(pid_t thread_id, uint32_t descriptor) {
  return read_descriptor_info(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor));
}

Task<std::optional<uint64_t>> ProcInspector::find_spliced_file_size(pid_t thread_id) {
  const SystemCall call = co_await read_system_call(thread_id);
  if (call.number != SYS_sendfile && call.number != SYS_splice && call.number != SYS_copy_file_range)
    co_return std::nullopt;
  const auto descriptor = static_cast<int>(call.arguments[call.number == SYS_sendfile ? 1 : 0]);
  const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
  struct statx status{};
  // With this flag the kernel sends no request.
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) co_return std::nullopt;
  co_return status.stx_size;
}

// Without scheduler statistics, the CPU time of each thread is zero.
bool ProcInspector::can_observe_preemption(pid_t thread_id) { return find_cpu_time(thread_id) > 0; }

Task<> ProcInspector::wait_for_preempted_threads(std::vector<pid_t> thread_ids) {
  if (!thread_ids.empty()) flush_replies_();
  const TimePoint deadline = get_time() + kMaxPreemptionTime;
  std::vector<std::optional<uint64_t>> cpu_times(thread_ids.size());
  std::ranges::transform(thread_ids, cpu_times.begin(), find_cpu_time_if_runnable);
  for (size_t index = 0; index < thread_ids.size(); ++index) {
    Backoff backoff(kRunningPollInterval, 5ms);
    while (cpu_times[index] && find_cpu_time_if_runnable(thread_ids[index]) == cpu_times[index] &&
           get_time() < deadline)
      co_await backoff.wait();
  }
}

Task<> ProcInspector::wait_for_call_return(pid_t thread_id) {
  flush_replies_();
  const TimePoint deadline = get_time() + kCallReturnTimeout;
  std::optional<uint64_t> cpu_time_ns = find_cpu_time(thread_id);
  const uint64_t start_cpu_time_ns = cpu_time_ns.value_or(0);
  for (int idle_count = 0; idle_count < kIdlePollCount && get_time() < deadline;) {
    if (!cpu_time_ns || std::chrono::nanoseconds(*cpu_time_ns - start_cpu_time_ns) >= kCallReturnCpuTime)
      break;
    co_await sleep_for(kCallReturnPollInterval);
    const bool is_active = has_thread_state(thread_id, 'R') || has_thread_state(thread_id, 'D');
    const std::optional<uint64_t> previous_cpu_time_ns = std::exchange(cpu_time_ns, find_cpu_time(thread_id));
    idle_count = is_active || cpu_time_ns != previous_cpu_time_ns ? 0 : idle_count + 1;
  }
}

Task<bool> ProcInspector::is_call_unknown(pid_t thread_id) {
  const int64_t number = (co_await read_system_call(thread_id)).number;
  co_return number == kNoSystemCall || number == SYS_io_uring_enter;
}

Task<bool> ProcInspector::is_descriptor_call(pid_t thread_id) {
  const SystemCall call = co_await read_system_call(thread_id);
  if (call.number == SYS_utimensat) co_return call.arguments[1] == 0;  // futimens(3) passes no path.
  if (call.number != SYS_statx && call.number != SYS_newfstatat)
    co_return std::ranges::count(kDescriptorCalls, call.number) > 0;
  co_return (call.arguments[call.number == SYS_statx ? 2 : 3] & AT_EMPTY_PATH) != 0;
}

Task<bool> ProcInspector::may_return_times(pid_t thread_id) {
  co_return std::ranges::count(kCallsWithoutTimes, (co_await read_system_call(thread_id)).number) == 0;
}

Task<bool> ProcInspector::may_rename(pid_t thread_id) {
  const int64_t number = (co_await read_system_call(thread_id)).number;
#ifdef SYS_open
  if (number == SYS_rename) co_return true;
  if (number == SYS_stat || number == SYS_lstat) co_return false;
#endif
  if (number == SYS_renameat || number == SYS_renameat2) co_return true;
  co_return number != SYS_statx&& number != SYS_newfstatat&& std::ranges::count(kCallsWithoutTimes, number) ==
      0;
}

Task<bool> ProcInspector::is_changing_directory(pid_t thread_id) {
  const int64_t number = (co_await read_system_call(thread_id)).number;
  co_return number == SYS_chdir || number == SYS_fchdir;
}

Task<TruncationCall> ProcInspector::inspect_truncation_call(pid_t thread_id) {
  const int64_t number = (co_await read_system_call(thread_id)).number;
  if (number == SYS_truncate) co_return TruncationCall::kTruncate;
  if (number == SYS_ftruncate) co_return TruncationCall::kFtruncate;
  if (number == SYS_io_submit) co_return TruncationCall::kIoSubmit;
  co_return number == SYS_io_uring_enter ? TruncationCall::kIoUring : TruncationCall::kUnknown;
}

Task<bool> ProcInspector::is_lookup_retried(pid_t thread_id) {
  const int64_t number = (co_await read_system_call(thread_id)).number;
  co_return number == SYS_openat || number == SYS_statx || number == SYS_newfstatat || number == SYS_chdir;
}

Task<std::optional<OpenCall>> ProcInspector::inspect_open_call(pid_t thread_id) {
  const SystemCall call = co_await read_system_call(thread_id);
  const std::optional<int> flags = find_open_flags(call);
  if (!flags) co_return std::nullopt;
  co_return OpenCall{*flags, hash_registers(call)};
}

Task<uint64_t> ProcInspector::read_register_hash(pid_t thread_id) {
  co_return hash_registers(co_await read_system_call(thread_id));
}

Task<CreateCall> ProcInspector::inspect_create_call(pid_t thread_id) {
  const SystemCall call = co_await read_system_call(thread_id);
  if (const std::optional<int> flags = find_open_flags(call); flags && (*flags & O_CREAT) != 0)
    co_return {.open_flags = flags};
#ifdef SYS_open
  if (call.number == SYS_mknod) co_return {.is_mknod = true};
#endif
  co_return {.is_mknod = call.number == SYS_mknodat,
             .has_unknown_flags = std::ranges::count(kCallsWithUnknownFlags, call.number) > 0};
}

}  // namespace ridge
