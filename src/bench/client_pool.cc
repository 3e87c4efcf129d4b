#include "bench/client_pool.h"

#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "runtime/real/unique_descriptor.h"

namespace ridge {

ClientPool::~ClientPool() {
  for (const Process& process : processes_) ::kill(process.pid, SIGKILL);
  for (const Process& process : processes_) ::waitpid(process.pid, nullptr, 0);
}

Status ClientPool::start_clients(const std::string& config_path, uint32_t first_index, uint32_t count,
                                 std::span<const std::string> mount_points, bool needs_own_session) {
  first_index_ = first_index;
  for (uint32_t index = 0; index < count; ++index) {
    const bool is_native = mount_points.empty();
    const std::array<const char*, 6> arguments{"ridge",
                                               "bench",
                                               "client",
                                               is_native ? "--config" : "--mount-point",
                                               (is_native ? config_path : mount_points[index]).c_str(),
                                               nullptr};
    std::array<int, 2> sockets{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
      return make_system_error(errno, "socketpair");
    Process process{.channel = MessageChannel(sockets[0])};
    const UniqueDescriptor child_socket(sockets[1]);
    posix_spawn_file_actions_t actions;
    ::posix_spawn_file_actions_init(&actions);
    ::posix_spawn_file_actions_adddup2(&actions, sockets[1], STDIN_FILENO);
    posix_spawnattr_t attributes;
    ::posix_spawnattr_init(&attributes);
    ::posix_spawnattr_setflags(&attributes, needs_own_session ? POSIX_SPAWN_SETSID : 0);
    const int error_number = ::posix_spawn(&process.pid, "/proc/self/exe", &actions, &attributes,
                                           const_cast<char* const*>(arguments.data()), environ);
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
    if (error_number != 0)
      return make_system_error(error_number, fmt::format("cannot start benchmark client {}", index));
    processes_.push_back(std::move(process));
  }
  return {};
}

std::vector<pid_t> ClientPool::get_pids() const {
  std::vector<pid_t> pids;
  pids.reserve(processes_.size());
  for (const Process& process : processes_) pids.push_back(process.pid);
  return pids;
}

Status ClientPool::send_command(Command command, uint32_t owner_shift) {
  uint32_t client_index = first_index_;
  for (Process& process : processes_) {
    command.owner_index = (client_index++ + owner_shift) % command.files.client_count;
    RIDGE_TRY(process.channel.send_message(command));
  }
  return {};
}

Result<Report> ClientPool::collect_reports() {
  Report total;
  for (Process& process : processes_) {
    RIDGE_ASSIGN(const Report report, process.channel.receive_message<Report>());
    merge_report(total, report);
  }
  return total;
}

}  // namespace ridge
