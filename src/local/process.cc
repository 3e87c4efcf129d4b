#include "local/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <utility>

#include "config/small_file.h"

namespace ridge {
namespace {

// Indexes in the result of read_process_fields(). In proc(5) these are fields 3 and 22.
constexpr size_t kStateIndex = 0;
constexpr size_t kStartTimeIndex = 19;

// Returns the fields of /proc/PID/stat that follow the command name.
Result<std::vector<std::string>> read_process_fields(pid_t pid) {
  RIDGE_ASSIGN(const std::string text, read_text_file(fmt::format("/proc/{}/stat", pid)));
  std::vector<std::string> fields = absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTimeIndex)
    return make_error(ErrorCode::kIo, "/proc/{}/stat has too few fields", pid);
  return fields;
}

// The inode number of the directory keeps a copy of the record from naming the original's process.
Result<std::string> format_record(pid_t pid, const std::string& record_path) {
  RIDGE_ASSIGN(const std::vector<std::string> fields, read_process_fields(pid));
  RIDGE_ASSIGN(const std::string boot_id, read_text_file("/proc/sys/kernel/random/boot_id"));
  struct stat directory{};
  if (::stat(std::filesystem::path(record_path).parent_path().c_str(), &directory) != 0) {
    return make_system_error(errno, record_path);
  }
  return fmt::format("{} {} {} {}\n", pid, fields[kStartTimeIndex], boot_id.substr(0, boot_id.find('\n')),
                     directory.st_ino);
}

Status write_record(pid_t pid, const std::string& record_path) {
  RIDGE_ASSIGN(const std::string record, format_record(pid, record_path));
  std::ofstream file(record_path);
  if (!(file << record << std::flush)) return make_system_error(errno, "cannot write " + record_path);
  return {};
}

Result<pid_t> spawn_in_new_session(const DetachedProcess::Options& options) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  };
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, options.log_path.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0600);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addchdir_np(&actions, "/");

  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> arguments;
  arguments.reserve(options.arguments.size() + 1);
  for (const std::string& argument : options.arguments)
    arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  pid_t pid = 0;
  const int error_number =
      ::posix_spawn(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  if (error_number != 0) return make_system_error(error_number, "cannot start " + options.arguments[0]);
  return pid;
}

bool wait_until_readable(int descriptor, TimePoint deadline) {
  while (true) {
    const auto timeout =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    pollfd request{.fd = descriptor, .events = POLLIN};
    const int ready_count = ::poll(&request, 1, static_cast<int>(std::max<int64_t>(timeout.count(), 0)));
    if (ready_count >= 0 || errno != EINTR) return ready_count > 0;
  }
}

}  // namespace

Result<DetachedProcess> DetachedProcess::open(pid_t pid) {
  const int descriptor = static_cast<int>(::syscall(SYS_pidfd_open, pid, 0));
  if (descriptor >= 0) return DetachedProcess(pid, descriptor);
  // EINVAL and ENOENT mean that the number now belongs to a thread.
  const int error_number = errno == ESRCH || errno == EINVAL ? ENOENT : errno;
  return make_system_error(error_number, fmt::format("cannot open process {}", pid));
}

Result<DetachedProcess> DetachedProcess::spawn(const Options& options) {
  RIDGE_ASSIGN(const pid_t pid, spawn_in_new_session(options));
  // The pid cannot be reused before this process reaps its child.
  absl::Cleanup kill_unrecorded_process = [pid] { ::kill(pid, SIGKILL); };
  RIDGE_TRY(write_record(pid, options.record_path));
  std::move(kill_unrecorded_process).Cancel();
  return open(pid);
}

Result<std::optional<DetachedProcess>> DetachedProcess::find(const std::string& record_path) {
  const Result<std::string> record = read_text_file(record_path);
  if (record.has_error_code(ErrorCode::kNotFound)) return std::nullopt;
  if (!record) return record.error();
  const auto pid = static_cast<pid_t>(std::strtol(record->c_str(), nullptr, 10));
  Result<DetachedProcess> process = open(pid);
  if (process.has_error_code(ErrorCode::kNotFound)) return std::nullopt;
  if (!process) return process.error();
  // The descriptor is opened first, so a matching record proves that it refers to the recorded process.
  const Result<std::string> current_record = format_record(pid, record_path);
  if (process->has_exited()) return std::nullopt;
  if (!current_record) return current_record.error();
  if (*current_record != *record) return std::nullopt;
  return std::move(*process);
}

bool DetachedProcess::is_paused() const {
  const Result<std::vector<std::string>> fields = read_process_fields(pid_);
  return fields && (*fields)[kStateIndex] == "T";
}

Status DetachedProcess::send_signal(int signal_number) const {
  if (::syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0) == 0 || errno == ESRCH)
    return {};
  return make_system_error(errno, fmt::format("cannot send signal {} to process {}", signal_number, pid_));
}

bool DetachedProcess::wait_for_exit(TimePoint deadline) {
  if (!wait_until_readable(descriptor_.get(), deadline)) return false;
  // Reaps the process if it is a child of this one.
  siginfo_t exit_status{};
  ::waitid(P_PIDFD, descriptor_.get(), &exit_status, WEXITED | WNOHANG);
  if (exit_status.si_code == CLD_EXITED) has_succeeded_ = exit_status.si_status == 0;
  return true;
}

}  // namespace ridge
