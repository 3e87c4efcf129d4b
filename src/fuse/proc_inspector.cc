#include "fuse/proc_inspector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>

#include "cluster/load_reporter.h"
#include "fuse/proc_file.h"

namespace ridge {
namespace {

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

std::istringstream read_thread_status(pid_t thread_id) { return read_proc_file(thread_id, "status"); }

// Returns at most one string.
std::vector<std::string> read_job_variable(pid_t thread_id) {
  const std::string prefix = fmt::format("{}=", kJobVariable);
  std::ifstream environment(fmt::format("/proc/{}/environ", thread_id));
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix)) return {entry.substr(prefix.size(), kMaxLoadNameLength)};
  }
  return {};
}

// A link in /proc/TID/fd has the access mode of its descriptor as its permissions, and none for O_PATH.
bool is_descriptor_writable(const std::filesystem::path& link_path) {
  struct statx status{};
  return ::statx(AT_FDCWD, link_path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_MODE, &status) == 0 &&
         (status.stx_mode & S_IWUSR) != 0;
}

// Returns the inodes of `device_id` that the thread has open, or nullopt if it has ended or is hidden.
std::optional<std::vector<InodeId>> read_descriptor_links(pid_t thread_id, dev_t device_id,
                                                          bool is_writable_only) {
  std::vector<InodeId> inode_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end;
       !error && entry != end; entry.increment(error)) {
    struct statx status{};
    // With this flag the kernel sends no request.
    if (::statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
      if (makedev(status.stx_dev_major, status.stx_dev_minor) == device_id &&
          (!is_writable_only || is_descriptor_writable(entry->path())))
        inode_ids.emplace_back(InodeId{status.stx_ino});
    } else if (errno == EACCES && ::readlink(entry->path().c_str(), std::array<char, 1>().data(), 1) < 0 &&
               errno == EACCES) {
      // The thread is hidden, and not only the file of another user's FUSE mount.
      return std::nullopt;
    }
  }
  if (error) return std::nullopt;
  return inode_ids;
}

}  // namespace

// The format is that of proc_pid_status(5).
std::vector<uint32_t> ProcInspector::read_supplementary_groups(pid_t thread_id) {
  constexpr std::string_view kPrefix = "Groups:";
  std::istringstream status = read_thread_status(thread_id);
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kPrefix)) continue;
    std::istringstream fields(line.substr(kPrefix.size()));
    return {std::istream_iterator<uint32_t>(fields), std::istream_iterator<uint32_t>()};
  }
  return {};
}

ThreadKind ProcInspector::read_thread_kind(pid_t thread_id) {
  const std::string status = read_thread_status(thread_id).str();
  // A thread of the kernel has no id in a container.
  if (status.empty())
    return thread_id == 0 || has_thread_ended(thread_id) ? ThreadKind::kWithoutMemory : ThreadKind::kUser;
  if (status.starts_with("Name:\tiou-")) return ThreadKind::kIoUringWorker;
  return status.find("\nVmSize:") == std::string::npos ? ThreadKind::kWithoutMemory : ThreadKind::kUser;
}

PendingSignals ProcInspector::read_pending_signals(pid_t thread_id) {
  std::istringstream status = read_thread_status(thread_id);
  uint64_t pending_mask = 0;
  uint64_t caught_mask = 0;
  for (std::string line; std::getline(status, line);) {
    const auto parse_mask = [&line] { return std::strtoull(line.c_str() + line.find(':') + 1, nullptr, 16); };
    if (line.starts_with("SigPnd:") || line.starts_with("ShdPnd:")) pending_mask |= parse_mask();
    if (line.starts_with("SigBlk:") || line.starts_with("SigIgn:")) pending_mask &= ~parse_mask();
    if (line.starts_with("SigCgt:")) caught_mask = parse_mask();
  }
  // The kernel adds SIGKILL for each signal that ends the process, except for those that dump core.
  uint64_t fatal_mask = 0;
  for (const int signal_number :
       {SIGKILL, SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS})
    fatal_mask |= get_signal_bit(signal_number);
  uint64_t nonfatal_mask = caught_mask;
  for (const int signal_number : {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH})
    nonfatal_mask |= get_signal_bit(signal_number);
  return {.is_fatal = (pending_mask & ~caught_mask & fatal_mask) != 0,
          .is_terminating = (pending_mask & ~nonfatal_mask) != 0,
          .has_sigint = (pending_mask & get_signal_bit(SIGINT)) != 0,
          .has_handler = (pending_mask & caught_mask) != 0};
}

// exit_files() detaches the table from the thread before it closes the descriptors.
bool ProcInspector::has_descriptor_table(pid_t thread_id) {
  std::istringstream status = read_thread_status(thread_id);
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("FDSize:")) return line != "FDSize:\t0";
  }
  return false;
}

Task<std::optional<std::vector<InodeId>>> ProcInspector::read_open_files(pid_t thread_id,
                                                                         bool is_writable_only) {
  // The mount's own threads act for no lock holder.
  if (::access(fmt::format("/proc/self/task/{}", thread_id).c_str(), F_OK) == 0)
    co_return std::vector<InodeId>();
  const auto inode_ids = std::make_shared<std::optional<std::vector<InodeId>>>();
  co_await transfer_call_reader_.run_read(
      thread_id, [inode_ids, thread_id, device_id = device_id_, is_writable_only] {
        *inode_ids = read_descriptor_links(thread_id, device_id, is_writable_only);
        return CallerReader::Strings();
      });
  if (!*inode_ids && has_thread_ended(thread_id)) co_return std::vector<InodeId>();
  co_return std::move(*inode_ids);
}

std::optional<std::vector<uint32_t>> ProcInspector::list_ancestor_users(pid_t thread_id) {
  // FUSE reports a thread outside the mount's PID namespace as 0.
  if (thread_id == 0) return std::nullopt;
  std::set<uint32_t> user_ids;
  // It survives `sudo`, `su` and the exit of the parent. The ancestors have the same, or are a login service.
  if (uint32_t login_id = 0; read_proc_file(thread_id, "loginuid") >> login_id) user_ids.insert(login_id);
  std::set<pid_t> visited_ids = {0};
  for (std::vector<pid_t> pending_ids = {thread_id}; !pending_ids.empty();) {
    const pid_t process_id = pending_ids.back();
    pending_ids.pop_back();
    if (!visited_ids.insert(process_id).second) continue;
    std::istringstream status = read_thread_status(process_id);
    if (status.view().empty() && !has_thread_ended(process_id)) return std::nullopt;
    for (std::string name, values; status >> name && std::getline(status, values);) {
      if (name == "Uid:") {
        std::istringstream fields(values);
        user_ids.insert(std::istream_iterator<uint32_t>(fields), {});
      } else if (name == "PPid:" || name == "NSpgid:" || name == "NSsid:") {
        pending_ids.push_back(std::stoi(values));
      }
    }
  }
  return std::vector(user_ids.begin(), user_ids.end());
}

Task<std::string> ProcInspector::read_job_id(pid_t thread_id) {
  const Semaphore::Permit permit = co_await environment_reads_.acquire();
  const std::vector<std::string> job_ids =
      co_await caller_reader_.run_read(thread_id, std::bind_front(read_job_variable, thread_id));
  co_return job_ids.empty() ? std::string() : job_ids.front();
}

bool ProcInspector::has_thread_ended(pid_t thread_id) { return ::getpgid(thread_id) < 0 && errno == ESRCH; }

}  // namespace ridge
